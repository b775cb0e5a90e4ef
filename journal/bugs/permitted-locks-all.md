# permitted-locks-all, permitted-lock-drops-row and permitted-lock-quadratic

**Found by** independent testers (models), with scripts on a real cluster.

**How it shows.** In permitted-rows mode, `SELECT ... WHERE owner = 'w1' FOR UPDATE` returns one row and locks all 100.

**Cause.** Each table is read through a subquery with `OFFSET 0`, so that the caller's expressions never run on a forbidden row. PostgreSQL pushes the lock
into that subquery, below the caller's conditions.

**Tried, and taken back.** A locking statement's subqueries had no `OFFSET`, and each column was null in a forbidden row instead. That made two worse bugs:

- permitted-lock-drops-row. A row whose label rose during the wait for its lock was null at PostgreSQL's second look. The caller's condition then dropped it
  before the guard's test for a new label could stop the query. A permitted row went missing, and a forbidden rise gave no block.
- permitted-lock-quadratic. The planner has neither indexes nor statistics for such columns, so joins compared every pair of rows.

Putting the stop into each column would cure only the first, and needs a function that is not volatile: the planner does not merge a subquery with a volatile column.

**Fix, for a query of one table.** It has no subquery. Its condition stands in a `CASE` behind the guard's filter, so it never runs on a forbidden row, and PostgreSQL's
second look tests the label first. It costs nothing: the subquery hid the indexes as well.

**Fix, for joins, views and subqueries.** They leave no rows out, and so lock what they would without the mode, or are blocked. A join's condition in a `CASE` is as opaque to the planner as the null columns were, so it would be permitted-lock-quadratic again.

**Not taken.** Choosing rows without a lock and locking them by `ctid` would skip the second look that PostgreSQL gives a row which changed during the wait.

**Tests.** `PermittedRowsTest.rowThatGainsALabelDuringTheWaitForItsLockIsNotDropped`, which failed with the null columns.
`lockingReadOfOneTableLocksOnlyItsResult` has the fix, and `OmittedRowsTest.lockingJoinLocksOnlyItsResultOrIsBlocked` that for joins.
