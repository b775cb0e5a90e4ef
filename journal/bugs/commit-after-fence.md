# A write committed after the tightening that forbade it was acknowledged

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** An insert into an ads table waited for the parent row of a foreign key. A tightening waited out the lease
and was acknowledged. The lock was freed, and the insert committed.

**Cause.** The server tested the deadline in `RETURNING`, or just ahead of `COMMIT`. Foreign keys are checked after the
first, and deferred constraints inside the second.

**Fix.** The deadline is now tested only at the commit (see [blocked-write-applied](blocked-write-applied.md)). If a written
table has a deferrable trigger, which covers both ends of a foreign key and unique and exclusion constraints, `SET
CONSTRAINTS ALL IMMEDIATE` comes first. It has a round trip of its own, before the last check. Sent along with the commit,
its wait would have used up the lease and held up tightenings, and a table that stopped being a carrier meanwhile would have
had no check at all.

**Cost.** A round trip at the commit, for tables with deferrable constraints. A write that waits for a lock no longer holds
up a tightening: it is blocked when it wakes.

**Test.** `TrueOutcomesTest.foreignKeyIsWaitedForBeforeTheLastCheck`. Two tests in `TransactionTest` had held a write in
flight with a row lock. They now hold up the commit itself.
