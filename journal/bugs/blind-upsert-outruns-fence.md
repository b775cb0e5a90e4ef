# blind-upsert-outruns-fence

**Found by** reading the code, while commit-outruns-combination was mended.

**How it showed.** A service that may not hold locations upserted clicks onto a row with a location, and stood still before its commit. A rule against
the two together was acknowledged meanwhile, and nothing held the commit back.

**Cause.** A transfer in flight is checked against its service as well as its target. The row's whole label would have failed that check, so it was left out.

**Fix.** `Gate.tryBeginAt` keeps a label in flight that only the target must be allowed. Every written row's whole label goes through it.

**Cost.** While such a commit is in flight it holds up any new policy, also one that allows it. That is one round trip, or the lease's rest if the outcome is unknown.

**Test.** The second case of `CombinationsTest.commitInFlightHoldsUpARuleThatForbidsItsRow`. It failed without the fix.
