# A fencing was checked by the words of Kafka's error

**Found by.** It was a known limit at 175101c.

**How it showed.** With other words, a false fencing ended the consumer.

**Cause.** The producer's id and epoch were parsed from the message.

**Fix.** They are read from the client's own field. That is no public API either, but a version without it gives an error that names the cure.

**Cost.** None.

**Test.** `UnsettledTransactionTest.aFencingThatTheCoordinatorInChargeDeniesDoesNotEndTheConsumer`, whose error now has other words. It replaces the expected failure.
