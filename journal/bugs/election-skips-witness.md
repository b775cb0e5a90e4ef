# Two rolled-back copies served a weaker label if the roots missed their first call

**Found by** an independent tester (a model). One standby was cut off, the other two disks went back 4 s, and the roots were paused while those started.

**Cause.** Two places decided whether to wait for the roots. A keeper waited for one failed call and then voted unjudged. The election waited only if no voter had run throughout.

**Fix.** Keepers always vote, and `Election.awaitsWitness` alone decides: it waits while the missing answers could change the outcome, either way.

**Cost.** Two copies that restart together, with no primary left, now wait for the roots. So do all three after an orderly stop. A failover with two whole copies still needs no control plane.
A disk of which the roots know nothing still passes beside a whole copy: see [unseen-rollbacks](unseen-rollbacks.md).

**Test.** `RulesTest.electionWaitsForTheRootsOnlyWhileTheirAnswersCouldMakeTwo`, which failed before. The finder's case passes.
