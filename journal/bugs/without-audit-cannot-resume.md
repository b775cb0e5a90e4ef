# without-audit-cannot-resume

**Found by** an independent tester (a model), as a fault of a new fix.

**How it showed.** With consent in the policy and a cell gone, `apply --resume --without-audit` never succeeded.

**Cause.** The recovery of members' choices had its own demand for every cell.

**Fix.** It reads the cells that answer, and the resume names the others. When such a cell returns, leases stop until its choices are read.

**Test.** `LostSpanTest.aResumeGoesOnWithoutASilentCellAndTakesItsWithdrawalsWhenItReturns`.
