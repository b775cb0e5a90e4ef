# wholly-frozen-standbys-need-vouch

**Found by** an independent tester (a model), in what the fix for [frozen-standby-restart-needs-vouch](frozen-standby-restart-needs-vouch.md) leaves.

**How it shows.** All PostgreSQL processes of both standbys are stopped, and the primary is killed. A primary is chosen and no row is lost, but rows are refused until a vouch.

**Cause.** The keeper's own query times out, which ends its session, and it restarts the server. A restarted standby is no witness.

**Fix.** A keeper no longer doubts its disk when it restarts a standby ([not a primary](hung-primary-votes-with-old-disk.md)) that still ran, and only timed out. It has run throughout itself, and the server has held the disk all along.
It does doubt it if the folder is then another, or the log ends before what it had seen replayed.

**Not taken.** Waking the server from a second thread would cure only what a signal caused.

**Test.** `FrozenStandbysTest.soDoStandbysWhoseProcessesAreAllFrozen`, which was an expected failure.
