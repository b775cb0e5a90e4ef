# A standby with one frozen process passed `status`, and then stopped a failover

Found by an independent tester (a model).

**How it showed.** With a standby's `startup` process or its postmaster stopped by a signal, `status` and `doctor` passed. After the primary was killed and started again, there was none for the 57 s watched.

**Cause.** The standby went on flushing, and the check looked at nothing else. Its keeper waited without end for the server to reload, replay or be promoted.

**Fix.** Both standbys must also replay the check's commit. A keeper whose postmaster is stopped tells the primary's that it cannot vote. A keeper that waits for its server wakes it once the postmaster, `startup` or `walreceiver` has been stopped for 5 s. At first it restarted it, which caused [frozen-standby-restart-needs-vouch](frozen-standby-restart-needs-vouch.md).
A plain deadline was not used: it would end a sound server that has much to replay.

**Cost.** Both commands also fail while a standby's replay is more than 8 s behind.

**Later.** A replay that hung with no signal still stopped a failover for good. Its keeper now restarts the server once the kernel has not run that process for 7 s, while the keeper waits for it or it fetches nothing. One that is slow does run.
That became harmless once [such a restart kept the copy's vote](wholly-frozen-standbys-need-vouch.md). The first try waited 10 s and never fired, since a timer wakes the process about that often.

**Limit.** If the whole disk hangs, a restart cures nothing. With the primary gone too, that is two copies of three.

**Tests.** `UnfitStandbysTest.aStandbyThatFlushesButCannotTakeOverIsReported` and `FrozenStandbysTest.standbyWithOneFrozenProcessDoesNotHoldUpAFailover`, and there `replaysThatHangWithNoSignalDoNotStopAFailover`, which failed without the restart.
