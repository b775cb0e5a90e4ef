# attached-partition-undoes-erasure

**Found by** an independent tester (a model).

**How it showed.** A partition that was detached during an erasure, and then attached again, gave guards her rows.

**Cause.** Attaching owed no sweep, and the erasure did not know of the detached table.

**Fix.** Guards refuse a table that has gained a partition with rows until erasures are repeated, as for dump-undoes-erasure. The erasure now also fails, and names the detached table.

**Cost.** None.

**Test.** `ErasureTest.aPartitionThatIsAttachedAgainDoesNotBringHerBack`.
