# A consumer with transactions hung once its input was made again

**Found by** an independent tester (a model).

**How it showed.** An operator deleted a topic and made it again. A consumer with `transactions` or keyed state got none of its records, and logged each minute that the brokers had not ended a transaction.

**Cause.** Kafka 4.4's producer names the topic of an offset by the id that it knows. The brokers answer that they know no such id, which counts as passing, so it sends that same request for ever. The abort waits behind it.

**Fix.** For a guarded consumer's offsets the producer names topics by name, as older clients do. Kafka may then take an old topic's offset for the new one, but [each offset says which topic it is of](remade-topic-loses-records.md).

| Also considered | Why not |
| --- | --- |
| Refresh the producer's metadata when the consumer sees the new topic | A handler that is at work during the deletion commits before that. |
| Give up the abort, and start a new client | It takes two or three timeouts, and a client that is stuck cannot tell whether a rival has its id. |

**Cost.** One more private field of Kafka's client is written, once for each producer.

**Left: deleted-input-holds-transactions.** If the partition is gone for good while its offset is in a transaction, Kafka's client repeats that request too. The consumer's other topics wait, and so does the producer's `close`, until the partition exists again or the process is restarted. Nothing is lost. The second option above would mend it, and was not built.

**Tests.** `ChangedTopicsTest.soIsOneWhoseOffsetsAreCommittedInTransactions`. `aTransactionWhoseInputIsDeletedForGoodHoldsTheOtherTopics` there is expected to fail.
