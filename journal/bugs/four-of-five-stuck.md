# Losing three roots of five for a moment stopped all traffic for good

**Found by** an independent tester (a model). Two of the three came back with their disks. The two survivors stayed members with no leader, and the other two waited.

**Cause.** The survivors counted the silent fifth as upholding their group, so they never restarted. `LeaderWatch` acted only if all answered.

**Fix.** `LeaderWatch` also gives up after two terms without a leader, if the members that answer are no majority and, with the waiting
roots that have logs, are enough for a cold start. Without that last condition a restart would gain nothing.

**Cost.** Traffic resumes two terms later than after a cut that takes all five.

**Tests.** `MembershipTest.twoOfFiveGiveUpOnASilentThirdOnlyIfTheOtherTwoWaitWithTheirDisks`, and `ProgressTest` on real processes.
