# observed-template-stalls

**Found by** an independent tester (a model).

**How it showed.** With `spring.kafka.template.observation-enabled`, the first `KafkaTemplate.send` took 63 s.

**Cause.** The template asks Spring's `KafkaAdmin` for the cluster's id. That is a stock client, whose connections the guard refuses.

**Fix.** A `KafkaAdmin` with no id is given `pmesh`.

**Cost.** Traces name the cluster so.

**Test.** `KafkaSettingsTest.anObservedTemplateAsksNoBrokerForTheClustersId`.
