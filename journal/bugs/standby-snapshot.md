# A standby's transaction took its snapshot before it had caught up

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** After `BEGIN ISOLATION LEVEL REPEATABLE READ` or a savepoint on a lagging standby, the first query missed
a write that had been acknowledged before it, and that label.

**Cause.** The guard polls the standby on the same connection, and the first poll gave the transaction its snapshot.

**Fix.** Until its first query, the guard remembers the statements that opened the transaction. It then rolls back, waits,
and sends them again. That also covers a snapshot that `setTimeZone` or the driver's metadata took. Polling on a second
connection is not safe, since the source may lead to several standbys. The primary's view of the replay lags by seconds.
Taking the snapshot at `BEGIN` would differ from the primary.

**Cost.** One round trip, and one for each opening statement, in a transaction that starts so.

**Test.** `StandbyReadsTest.snapshotIsTakenAfterTheWait`.
