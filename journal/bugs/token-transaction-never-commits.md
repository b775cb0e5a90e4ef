# A public request's transaction could never commit

**Found by** an independent tester (a model).

**How it showed.** Once a stateless program had served a faith, each commit of a public request's records failed as abortable.

**Cause.** Records had their token's label, and the commit had the whole program's.

**Fix.** A commit has the present labels of those who wrote in it, and an ended request counts as the whole program. If that is more than the records have, the next transaction's records get it, so the repeat commits.

**Test.** `TruthfulBrokerTest.aRequestsTransactionIsJudgedByThatRequest`.
