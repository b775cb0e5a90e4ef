# A Kafka transaction of over 32 MB could not commit once its label rose

**Found by.** It was a known limit at 175101c. This is its Kafka half.

**How it showed.** The commit failed, each time.

**Cause.** Such a transaction is made again from copies, and the producer keeps only 32 MB of them.

**Fix.** Past that, it keeps only the offsets, and reads the aborted records back from the brokers. If one is missing, the commit fails. A spill file was turned down, as it would put labelled data on a disk unchecked.

**Cost.** The records cross the network three times, twice within the new transaction's timeout.

**Test.** `DecisionTest.aTransactionTooLargeToCopyGetsTheLabelOfItsCommitToo`, under the default timeout. It replaces the expected failure.
