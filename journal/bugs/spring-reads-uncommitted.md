# spring-reads-uncommitted

**Found by** an independent tester (a model). Its script was lost, so the test below reproduced the bug.

**How it showed.** A `@KafkaListener` with no settings got the records of aborted transactions. Those include the first copy of a transaction
that is made again under a higher label, which has the lower one.

**Cause.** Spring Boot always writes `isolation.level=read_uncommitted` into its consumer factory, and the starter took that for the application's choice.
The starter's tests had no `spring-boot-kafka`, so none saw Boot's factory.

**Fix.** The factory's isolation level counts only if a `spring.kafka.consumer` property sets one. A listener's own `properties` count as before.
Giving the property another default was turned down: it would miss a factory that is built from `KafkaProperties` under another prefix.
Boot 4.2 has no other default that reaches a guarded consumer or producer, and the test fails if one appears.

**Also.** `@RetryableTopic` stopped the start with an error about a bean's type. The error now names it, and what to use.

**Cost.** A factory bean that sets `read_uncommitted` in code needs the property as well.

**Test.** `ListenersTest.onlyAListenerThatAsksForAbortedRecordsGetsThem` got `aborted` without the fix. `anApplicationCanAskForAbortedRecords`,
and `RefusalsTest.springsRetryTopics`.
