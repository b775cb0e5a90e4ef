# pooled-standby-waits-for-itself

**Found by** an independent tester (a model), in the fix for [pooled-standbys-read-stale](pooled-standbys-read-stale.md).

**How it showed.** Under plain updates, a pooled standby's reads stalled for 10 s and failed with 57P03. There were 36 reads in 20 s, where there had been 3,604.

**Cause.** The fix polled the replayed position in one transaction. If replay met a conflict while a poll had its snapshot, it waited for that whole transaction, which waited for replay.

**Fix.** Each poll ends with `ROLLBACK AND CHAIN`, at the cost of a round trip.

**Test.** `PooledStandbysTest.theWaitStaysInNoOneTransaction`, which watches the transactions' ids and makes no conflict.
