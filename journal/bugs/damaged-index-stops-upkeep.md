# damaged-index-stops-upkeep

**Found by** an independent tester (a model).

**How it showed.** A byte of an index decayed. When its segment expired, the warden stayed "catching up", and deleted and sealed nothing more.

**Cause.** Expiry came first in each round and met the damage, so the round never reached the repair.

**Fix.** Expiry repairs a damaged store first.

**Left.** The rereading looks only at an index's ids, so other decay in it is found when it is read.

**Test.** `RetentionTest.aSegmentWhoseIndexHasDecayedExpiresAllTheSame`.
