# four-of-five-stuck-while-joining

**Found by** an independent tester (a model), as a variant of four-of-five-stuck.

**How it showed.** Of five roots one was dead, one was joining, and a third crashed and came back. Four were up on their disks, and no lease was given again.

**Cause.** Two members can admit nobody, so only a cold start helps. `LeaderWatch` counted members and waiting roots towards one, but not the root that was joining.
It also held back if anybody led, and acted only in a member.

**Fix.** Any root that runs Raft starts over after two terms in which members and founders are no majority, and four roots have their disks.
A leader changes nothing about that.

**Not taken.** Counting every started root as stuck, as the finder suggested, would break off any founding by four that takes over two terms, again and again.
So founders uphold their group.

**Cost.** None known.

**Test.** `MembershipTest.aNewcomerThatNobodyCanAdmitCountsTowardsAColdStart` and `twoFoundersLeftAloneStartOverAndASlowFoundingDoesNot`.
The simulation runs the rule, but brings all roots back before it asks for recovery, so it cannot show this bug.
Both tests fail without the fix. The finder's script passes, and so do seeds 1 to 13,000.
