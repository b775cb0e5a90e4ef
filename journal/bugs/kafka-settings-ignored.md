# Settings of Kafka's clients were changed or ignored in silence

**Found by** independent testers (models), as partitioner-scatters-key, interceptor-skipped and kafka-sasl-replaced.

**How it showed.** A partitioner that hashed its key spread one key over all partitions. An interceptor that masked digits was skipped. A Spring service with SASL sent without it.

**Cause.** Partitioners and interceptors got bytes. The starter dropped addresses and security settings.

**Fix.** Both get the application's objects. `Overrides` lists every setting of the producer and the consumer as passed on, adapted or limited, and refuses one that it does not know.
Going through the lists found more:

- What a partitioner read was not in the label, since it ran after the check. The record is now checked again.
- The adapter's defaults undid choices: its cap of 100 ms cut a `retry.backoff.ms`, and its idempotence refused `acks=1`. Such a default now yields.
- The adapter read settings without the variables of `config.providers`.
- Plugins got no client id, cluster id or metrics, and interceptors did not hear of a `send` that threw.
- Under Spring, most of `spring.kafka.listener` was ignored, and a listener's consumers shared one `group.instance.id`.

**Not taken.** Running the partitioner before Kafka's client. The wait for metadata would move out with it, and its timeout would no longer fail the transaction.

**Test.** `SettingsTest`, and the starter's `KafkaSettingsTest`.
