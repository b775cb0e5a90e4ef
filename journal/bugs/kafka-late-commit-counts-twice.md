# A commit that arrived late made records count twice (partly open)

**Found by** an independent tester (a model).

**How it showed.** A consumer with transactions or state passed a blocked record while its packets were dropped for 4 s. It went on, and was killed later. The count was then 8 for 5 records.

**Cause.** Progress outside a transaction went by a plain commit. That timed out and was repeated, but the kernel went on sending the first. The brokers took it after later transactions, and the offset went back.

**Fix.** Such a consumer's regular commits and rewinds are transactions too, whose late requests the brokers turn down.

Still open: plain commits from before the consumer knows of its state, which is at the first write if that was opened on another thread. Closing that would give every consumer transactions.
The commit in a rebalance is plain too. The group's next generation should void it, which was not tested, nor were brokers without Kafka's transaction version 2.

**Cost.** Each such commit takes a transaction's round trips, also in a consumer that only reads its state, whose commits did not block before. A tester then [measured that](kafka-state-reader-much-slower.md).

**Test.** `LateCommitTest` counts plain commits. Its first two cases failed without the fix, and the third is expected to fail.
The finder's script now counts 13 of 13 for all three kinds. Its consumers also had rebalances in that run, which may void a late commit by themselves.
