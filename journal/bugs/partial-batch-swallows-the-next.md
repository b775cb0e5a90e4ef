# A batch that was stored in part swallowed the next

**Found by** an independent tester (a model), before any release had it.

**How it showed.** Behind a sidecar, an idempotent producer sent one allowed and one blocked record together, and was told that the batch had failed. Its next record was confirmed, and was not in the topic.

**Cause.** The sidecar [stores the allowed records](one-block-fails-batch.md) under the batch's first sequence numbers, and reports a failure. To a client, a failure means that those numbers are unused.
Java's client and librdkafka go on under a new epoch, so the tests passed. KafkaJS 2.2.4 and franz-go give the same numbers to their next batch, as their sources show. A broker takes that for a repeat if it has as many records as were stored, and else calls it out of order.

**Fix.** An idempotent batch is stored in part only for a client whose name says that it takes a new epoch (`Habit`). Any other's fails whole, and names its blocked records.

**Not taken.** Remembering the stored numbers in the sidecar would not outlast its restart. Storing the part with no producer id would store it again after each lost answer, and out of order.

**Tests.** `MixedBatchesTest.aClientThatUsesAFailedBatchsNumbersAgainLosesNoConfirmedRecord` sends such requests by hand. Neither client was run.
