# frozen-standby-restart-needs-vouch

**Found by** an independent tester (a model), in the fix for [stalled-standby-passes-status](stalled-standby-passes-status.md).

**How it showed.** Both standbys' postmasters are stopped by a signal for 15 s, and the primary is killed meanwhile. A primary is chosen, but rows are refused until a vouch. Before, the shard waited for the thaw and then served by itself.

**Cause.** A keeper restarted a server that was frozen for 5 s while it waited for it, and a restarted standby is no witness. That made a crash of all three.

**Fix.** The keeper sends its server `SIGCONT` instead, and goes on waiting. It does so only while it waits for that server, as in a failover.

**Cost.** A stop that somebody meant to last is ended. A server that does not answer the keeper's own queries for 5 s is still restarted, as when all its processes are stopped: see [wholly-frozen-standbys-need-vouch](wholly-frozen-standbys-need-vouch.md).

**Test.** `FrozenStandbysTest.standbysThatAreBothFrozenInAFailoverStayWitnesses`. `standbyWithOneFrozenProcessDoesNotHoldUpAFailover` required the frozen process to end, and now requires that it is no longer stopped. An independent tester (a model) judged that weaker, as a restart passed it too, so it also requires the keeper's word that it sent the signal.
