# wholly-frozen-standbys-need-vouch (open)

**Found by** an independent tester (a model), in what the fix for [frozen-standby-restart-needs-vouch](frozen-standby-restart-needs-vouch.md) leaves.

**How it shows.** All PostgreSQL processes of both standbys are stopped, and the primary is killed. A primary is chosen and no row is lost, but rows are refused until a vouch.

**Cause.** The keeper's own query times out, which ends its session, and it restarts the server. A restarted standby is no witness.

**No fix was tried.** The keeper would have to wake the server while its own thread waits in the query, or go on with a new session in the middle of a vote. A hang that no signal caused would remain.

**Test.** `FrozenStandbysTest.soDoStandbysWhoseProcessesAreAllFrozen` is expected to fail.
