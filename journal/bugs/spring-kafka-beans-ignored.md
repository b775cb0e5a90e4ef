# The starter ignored some of Boot's Kafka beans

**Found by** an independent tester (a model).

**How it showed.** A batch listener with a `BatchMessageConverter` bean got unconverted texts, and its first record for ever. A `ConsumerAwareRebalanceListener` bean was never called.

**Cause.** The starter's factory knew only some of the beans that Boot gives its own.

**Fix.** It uses a batch converter. A rebalance listener, rollback processor, Kafka transaction manager or container customizer stops the start by name.

**Cost.** An application with one of those must move its work to a `ListenerCustomizer`.

**Test.** The starter's `RefusalsTest.aRebalanceListenerBeanIsRefusedAndABatchConverterIsUsed`.
