# Settings could give up an acknowledged record

**Found by** an independent reviewer (a model), in the manual.

**How it showed.** The adapter and the sidecar took `acks=0` and `acks=1`, under which a leader's crash loses what it has acknowledged. Unmodified brokers also acknowledge before their disks have a record.

**Cause.** `acks` was among the settings that are passed on as they are.

**Fix.** The adapter refuses any `acks` but `all`, by name. A sidecar cannot refuse a setting at its program's start, so it asks the brokers for `all` whatever the program chose.

**Cost.** A producer that chose `acks=1` must drop that, and then waits for the copies.

**Still open.** Unmodified brokers acknowledge before their disks have a record, unless a topic has `flush.messages=1`. The adapter could refuse every other topic. That would stop each send on a cluster with Kafka's defaults, also for a service that only observes, and it has not been built. Kafka's `StockBrokersTest` shows this part.

**Test.** `SettingsTest.anAcknowledgementThatACrashCouldUndoIsRefused`.
