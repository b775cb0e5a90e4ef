# Spring's Kafka factories lost settings in silence

**Found by** an independent tester (a model).

**How it showed.** `setMaxAge` and the suffix strategy had no effect, nor had a subclass's methods. A `KafkaTemplate` with settings of its own got a stock producer.
A deserializer that was given to the consumer factory was not configured, so UTF-16 was read as UTF-8.

**Cause.** The starter rebuilt each factory from its getters.

**Fix.** The guarded producer factory takes every field that can be set, and its copies are guarded. A subclass that overrides a method stops the start. Deserializers are configured if their factory would.

**Test.** The starter's `KafkaSettingsTest`.
