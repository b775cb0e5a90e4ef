# A commit with long metadata failed behind a sidecar

**Found by** an independent tester (a model), by reading.

**How it showed.** A commit with 4,096 characters of metadata, which stock brokers take, failed with `OffsetMetadataTooLarge`.

**Cause.** The sidecar puts a label before the metadata, and the brokers had Kafka's limit.

**Fix.** The brokers take 16,384.

**Test.** `TruthfulBrokerTest.anOffsetTakesAsMuchMetadataAsOnStockBrokers`.
