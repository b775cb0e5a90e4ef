# computed-member-undoes-erasure

**Found by** an independent tester (a model).

**How it showed.** Where the column under `subjects` was generated, a load brought an erased member back, and guards served her. So did an update past the guard that gave her a row.

**Cause.** Rows were looked up before their insert, when a generated column is still null, and never at an update.

**Fix.** They are looked up after it, and after each update that changes their member.

**Cost.** Each inserted row evaluates one more trigger's condition, and past the guard runs that trigger.

**Test.** `ErasureTest.aComputedColumnDoesNotBringHerBack`.
