# Wardens took a minute to dial a root's replacement

**Found by** an independent tester (a model). A hung root was replaced at a new address. The loss of one more root within a minute then refused all traffic.

**Cause.** A warden looked at the roster's address only when a line ended, and a frozen process keeps its connections up.

**Fix.** Four times a second, it moves any line that has been silent for a second and whose root the roster has elsewhere. A line that
answers stays, since the roster may be the older of the two.

**Cost.** None. **Test.** `ReplacedRootsTest.aReplacedRootThatWakesUpStops` now waits for all wardens at the new root.
