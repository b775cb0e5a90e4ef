# enrol-waits-for-lock

**Found by** an independent tester (a model).

**How it showed.** `sql enrol` and `sql prune` waited behind a long reader without end, and other readers behind them.

**Cause.** Only some of the operator's transactions had a lock timeout.

**Fix.** Enrolling, pruning, correcting and following migrations all go through `Locks.briefly`.

**Cost.** Those commands fail after 5 s, and must be run again.

**Test.** `RowSecurityTest.commandsGiveUpOnALockAndGoOnWhenTheyAreRunAgain`.
