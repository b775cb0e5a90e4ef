# `DROP DATABASE` brought down a primary under keepers

Suspected by an independent tester (a model), and then shown by the test.

**How it showed.** `DROP DATABASE pmesh WITH (FORCE)` had the keeper kill its server. By reading, once such a drop had committed, no keeper could have used its server again.

**Cause.** Keepers did everything through that database.

**Fix.** They work through `postgres`, and keep a second connection only for the lease, which may come and go.

**What was wrong on the way.** A database with `ALLOW_CONNECTIONS false` still had each new primary ended (closed-database-loops-failover, found by an independent tester, a model). It now counts as gone. That has no test, and the finder's script was not rerun.

**Cost.** One more connection on each copy.

**Test.** `FailoverTest.databaseCanBeClosedDroppedAndMadeAgain`, which failed before the fix.
