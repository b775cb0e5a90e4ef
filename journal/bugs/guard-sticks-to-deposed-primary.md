# A service stayed with a primary that had lost its keeper

Found by an independent tester (a model).

**How it showed.** A service with no pool never reached the new primary.

**Cause.** The search began only on silence, and the old server answered logins.

**Fix.** A lease that cannot be renewed starts a search.

**Cost.** Such a failover takes a second longer, which the renewal waits.

**Test.** `ThreeCopiesTest.aServiceLeavesAPrimaryThatAnswersButHasLostItsKeeper`.
