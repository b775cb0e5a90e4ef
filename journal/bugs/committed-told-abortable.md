# A committed transaction was reported as failed

**Found by** an independent tester (a model).

**How it showed.** A sidecar died between a commit and its answer. The next one told the client to abort, and the program stored its charge twice.

**Cause.** For a transaction that it did not know, the sidecar answered without asking the brokers.

**Fix.** Where a commit may not pass, the sidecar asks the brokers to abort. If they do, it says so. If they refuse because it has committed, the commit is passed on for their answer.
A transaction's writes are now forgotten only once the brokers have ended it. Before, a fenced producer's abort or a commit that had to be repeated wiped them, and the next commit was unchecked.

**Test.** `TruthfulBrokerTest.theNextSidecarTellsHowATransactionReallyEnded`.
