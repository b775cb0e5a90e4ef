# A withdrawal under way at a resume had no effect

**Found by** an independent tester (a model). Of 100 members who withdrew during a resume, 6 and 20 still reached ads.

**Cause.** Suspended roots gave stamps from the backup, which the recovered grants outranked.

**Fix.** They give none, and a withdrawal stamped before the last resume is stamped again.

**Cost.** One more attempt for such a call.

**Test.** `BallotsTest.aWithdrawalThatWasStampedBeforeAResumeIsStampedAgain`.
