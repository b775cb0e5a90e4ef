# One exception ended a timer for good

**Found by** a model that read the code for other cases of [null-wedges-audit](null-wedges-audit.md). It was not seen on a running system.

**Cause.** A scheduler drops a repeated task when it first throws, and tells nobody. That would have ended an enforcer's flow reports, the
checks of its audit connections, the watch over open exits, and the query engine's supervision of its sessions.

**Fix.** `Chores.lasting` logs the failure once and lets the next turn run. The wardens had such a guard, and now share this one.

**Cost.** None. **Tests.** `ChoresTest` and `RoundsTest.aRoundThatThrowsIsFollowedByAnother`.
