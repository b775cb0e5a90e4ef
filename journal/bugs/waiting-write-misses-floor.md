# A write that had waited for a row returned a faith as public

**Found by** an independent tester (a model). A trigger copied a faith into a card, while ads' `UPDATE ... RETURNING` waited for that row.

**Cause.** PostgreSQL gives such a write the newest row. The guard read the table's floor and the key's tombstones through a stable function, on the snapshot from before the wait.

**Fix.** Writes read them through `pmesh.beyond_now`, which is volatile, and so takes a new snapshot once the row is locked. Above `READ COMMITTED` there is no new snapshot, but PostgreSQL fails a write to a row that has changed. A holder's rollback at those levels was not tried.

**Cost.** One more call of a function, only in a table that has had a delete or a rise of its floor.

**Test.** `WaitingWritesTest`, for an update, a delete and an upsert. All failed before.
