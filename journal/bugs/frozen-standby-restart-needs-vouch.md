# frozen-standby-restart-needs-vouch (open)

**Found by** an independent tester (a model), in the fix for [stalled-standby-passes-status](stalled-standby-passes-status.md).

**How it shows.** Both standbys' postmasters are stopped by a signal for 15 s, and the primary is killed meanwhile. A primary is chosen, but rows are refused until a vouch. Before, the shard waited for the thaw and then served by itself.

**Cause.** A keeper restarts a server that is frozen for 5 s while it waits for it, and a restarted standby is no witness. That makes a crash of all three.

**No fix was tried,** for lack of time to test one. The keeper could send `SIGCONT` first. The earlier fix stays, since there one frozen standby stopped the failover.

**Test.** None.
