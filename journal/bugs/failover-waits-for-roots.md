# Two copies that restart wait for the roots

**Found by** an independent tester (a model), in the fix of [election-skips-witness](election-skips-witness.md). With the roots away, a primary and a standby crashed and returned, and none led. 135fd41f took 6 s.

**It is that fix's price, and stays.** Those two may have confirmed commits that the third lacks, and only the roots can tell whether both disks went back. Serving at once in doubt would need a vouch after each such pair of crashes, where waiting ends by itself.
The manual and the changelog did not say so, and now do.

**Test.** `RulesTest.electionWaitsForTheRootsOnlyWhileTheirAnswersCouldMakeTwo`.
