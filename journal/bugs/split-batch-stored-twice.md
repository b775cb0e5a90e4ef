# A sidecar's death stored a large batch twice

**Found by** an independent tester (a model).

**How it showed.** A sidecar split a batch that its labels had made too large, and brokers know only a producer's last five batches as repeats.
[Brokers that take 2 MB](split-batches-not-known-as-repeats.md) left this on topics that take about 1 MB: of five full batches that were sent again, three failed, and Java's client then stores them again.

**Fix.** An idempotent producer's batch is never split. If its topic turns it down, the sidecar packs it and sends it whole. If that is still too large, the client is told so, and Java's splits it under its own sequence numbers.

**Not taken.** Asking the broker for the producer's last sequence, and taking an earlier piece for stored. A broker that knows nothing of a producer may accept a later batch first, so that would acknowledge a batch that was never stored.

**Cost.** librdkafka does not split, so its idempotent batch fails with `MSG_SIZE_TOO_LARGE` if it is over the limit even packed. 10,000 random values of 90 bytes, its fullest batch by default, fit Kafka's default limit. Other producers' batches are still split.

**Tests.** In `TruthfulBrokerTest`: `fullBatchesThatAreSentAgainAreKnownAsRepeats`, `aFullBatchPassesWhereItsTopicTakesOnlyAMegabyte` and `anIdempotentProducerSplitsABatchThatIsTooLargeEvenPacked`.
