# A database that was closed to connections set off a loop of failovers

Found by an independent tester (a model).

**How it showed.** After `ALLOW_CONNECTIONS false` and the end of its sessions, a shard had 38 primaries in 45 s.

**Cause.** The keeper could not connect to extend its lease, and ended its server.

**Fix.** It treats a closed database as a dropped one.

**Cost.** None.

**Test.** `FailoverTest.databaseCanBeClosedDroppedAndMadeAgain`.
It was not run without the fix. The finder's script now passes.
