# A retry of full batches was not known as a repeat

**Found by** an independent reviewer (a model), by reading. A tester had seen idempotent Python producers die of `OUT_OF_ORDER_SEQUENCE_NUMBER` when brokers were killed.

**How it showed.** Five batches of 9,000 records were sent through a sidecar twice. The first three failed the second time. Java's client then takes a new epoch and stores them again.

**Cause.** Labels made a full batch too large, so the sidecar split it. Brokers remember five batches, and those had become ten.

**Fix.** The brokers take 2 MB, and the sidecar sends a batch whole, packed if need be.
Another tester had one batch of 170,000 tiny records stored twice, when its sidecar died after the sixth piece.

**Cost.** On a topic with a lower `max.message.bytes`, or brokers of an earlier release, a full batch [goes twice](split-batch-stored-twice.md).

**Test.** `TruthfulBrokerTest.fullBatchesThatAreSentAgainAreKnownAsRepeats`.
