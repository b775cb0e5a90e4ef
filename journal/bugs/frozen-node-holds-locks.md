# frozen-node-holds-locks

**Found by** the author of the fix for [jdbc-frozen-writer-holds-locks](jdbc-frozen-writer-holds-locks.md), by reading.

**How it would show.** A query node that is frozen keeps the row locks of `RETURNING` writes and explicit transactions for ever.

**Cause.** Only the node itself ended a transaction that had rested for 5 minutes.

**Fix.** Before each such write, the database is told to end the transaction after 6 minutes of rest, unless its own limit is shorter. A frozen node now costs what a resting client may.

**Not taken.** A heartbeat would allow 10 s. But the session's thread would send it while inside a hand-over, where a silent database would then end the whole process.

**Cost.** One more round trip for each such write. A transaction that keeps its session busy for 6 minutes without using the database is undone.

**Test.** `SilentClientsTest.serverEndsATransactionThatARelayHasLeft...`, with a rest of 5 s. The engine's own 6 minutes were not waited out.
