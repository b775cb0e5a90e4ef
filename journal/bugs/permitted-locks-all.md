# permitted-locks-all

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** In permitted-rows mode, `SELECT ... WHERE owner = 'w1' FOR UPDATE` returned one row and locked all 100.

**Cause.** Each table is read through a subquery with `OFFSET 0`, so that the caller's expressions never run on a forbidden row. PostgreSQL pushes the lock
into that subquery, below the caller's conditions.

**Fix.** A locking statement's subqueries have no `OFFSET`. Each column is null in a forbidden row instead, so an expression that runs early learns nothing from it.

**Not taken.** Choosing rows without a lock and locking them by `ctid` would skip the second look that PostgreSQL gives a row which changed during the wait.

**Cost.** A `CASE` for each column of such a read. An expression that fails on nulls can fail on a forbidden row, and that error has the table's high-water label.

**Test.** `PermittedRowsTest.lockingReadLocksOnlyItsResultAndComputesNothingFromOtherRows`, which grew from the former expected failure.
