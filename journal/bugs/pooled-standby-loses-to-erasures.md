# pooled-standby-loses-to-erasures

**Found by** an independent tester (a model), in the fix for [pooled-standbys-read-stale](pooled-standbys-read-stale.md).

**How it showed.** Under erasures, a pooled standby's range query in auto-commit mode failed with 40001 after six tries.

**Cause.** It runs in a transaction of the guard's, so it missed [the second try with one snapshot](erasures-starve-queries.md).

**Fix.** That transaction is tried again under `REPEATABLE READ`. It costs only a query that an erasure has overlapped.

**Test.** `PooledStandbysTest.aQueryEndsThoughTombstonesGoDuringEachOfItsTries`.
