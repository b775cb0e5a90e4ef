# A standby with one frozen process passed `status`, and then stopped a failover

Found by an independent tester (a model).

**How it showed.** With a standby's `startup` process or its postmaster stopped by a signal, `status` and `doctor` passed. After the primary was killed and started again, there was none for the 57 s watched.

**Cause.** The standby went on flushing, and the check looked at nothing else. Its keeper waited without end for the server to reload, replay or be promoted.

**Fix.** Both standbys must also replay the check's commit. A keeper whose postmaster is stopped tells the primary's that it cannot vote. A keeper that waits for its server wakes it once the postmaster, `startup` or `walreceiver` has been stopped for 5 s. At first it restarted it, which caused [frozen-standby-restart-needs-vouch](frozen-standby-restart-needs-vouch.md).
A plain deadline was not used: it would end a sound server that has much to replay.

**Cost.** Both commands also fail while a standby's replay is more than 8 s behind.

**Limit.** A replay that hangs on its disk is reported, but its keeper cannot tell it from a slow one, and waits. If the primary fails too, two copies are down.

**Tests.** `UnfitStandbysTest.aStandbyThatFlushesButCannotTakeOverIsReported` and `FrozenStandbysTest.standbyWithOneFrozenProcessDoesNotHoldUpAFailover`.
