# topic-beans-delay-start

**Found by** reading, with [observed-template-stalls](observed-template-stalls.md).

**How it showed.** With a `NewTopic` bean, a Spring service's start waited out `KafkaAdmin`'s timeouts, and failed with `fail-fast`.

**Cause.** That admin is a stock client. It has no certificate for the mesh's brokers, and by default not their address.

**Fix.** An admin that has no other brokers and no `ssl` or `sasl` setting is given no topic to create, and the log names each. Any other admin may connect, and is left alone.

**Test.** `KafkaSettingsTest.aTopicBeanIsLeftToAnAdminThatCanConnect` failed without the fix.
