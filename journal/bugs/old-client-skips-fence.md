# A client that outlived its control plane skipped the fence

**Found by** an independent tester (a model). Its withdrawal returned in 0.1 s, while a cut-off service still sent her data to ads.

**Cause.** `FenceTurns` remembered the highest number that it had seen fenced, and new roots count from 1.

**Fix.** It is kept for each stretch, and a fence names its commit's position.

**Cost.** A fence fails if the roots lose its commit meanwhile.

**Test.** `ConsentPlaneTest.aRestoreTakesTheChoicesSinceItsBackupFromTheAudit`.
