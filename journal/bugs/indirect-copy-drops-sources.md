# Sources do not follow an indirect copy (open)

**Found by** an independent tester (a model).

**How it showed.** A superuser copied `religion` to a column of the same name with `EXECUTE`, with a loop in a procedure, or through a temporary table. There was no warning, and ads read it. Once, the same was seen for a table that was filled before its enrolment.

**Cause.** `pmesh.borrow_sources` wants the other table's name in the writing statement. A table that is not enrolled has no trigger.

**No fix was tried,** for lack of time. Going by the transaction's locks alone would cover the first three within one transaction. It would also give sources for good to like-named columns of every table that a migration writes.

**Test.** `RestoredTablesTest.aCopyThroughATemporaryTableKeepsItsSources` is expected to fail.
