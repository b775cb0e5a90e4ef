# A commit that arrived late made records count twice

**Found by** an independent tester (a model).

**How it showed.** A consumer with transactions or state passed a blocked record while its packets were dropped for 4 s. It went on, and was killed later. The count was then 8 for 5 records.

**Cause.** Progress outside a transaction went by a plain commit. That timed out and was repeated, but the kernel went on sending the first. The brokers took it after later transactions, and the offset went back.

**Fix.** Such a consumer's regular commits and rewinds are transactions too, whose late requests the brokers turn down.

Two kinds of plain commit are left, and the group turns both down if they come late:

- One from before the consumer knew of its state, which is at the first write if that was opened on another thread. If such a commit got no answer, the consumer becomes a new member before it stores a write.
  To know that, it no longer uses `commitSync` for partitions that it keeps, since that hides its retries.
- One in a rebalance or at closing. It now covers only the partitions that are given up.

**Wrong guess.** That the group's next generation voids any commit of a rebalance. With `group.protocol=consumer`, brokers take a member's earlier epoch for a partition that it has kept.
When the rebalance took only an idle partition, the late commit moved the other's offset back.

Not tested: brokers without Kafka's transaction version 2. Those that `pmesh` starts have it.

**Cost.** Each regular commit takes a transaction's round trips, also in a consumer that only reads its state, whose commits did not block before. A tester then [measured that](kafka-state-reader-much-slower.md).
A consumer with a failed commit behind it causes one rebalance at its first write, and that record's handler runs again.

**Test.** `LateCommitTest`. Two cases count plain commits, and failed without the first fix. The others keep a consumer's real commit requests and give them to the broker late.
Those for a state opened elsewhere and for an idle partition failed without their fixes. Those for a rebalance of busy partitions and for closing passed before too.
They replace an expected failure that demanded no plain commit at all of a consumer that cannot yet know of its state.
The finder's script counted 13 of 13 for all three kinds after the first fix, and was not run again.
