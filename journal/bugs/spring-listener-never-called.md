# spring-listener-never-called

**Found by** an independent tester (a model), in the starter that 3a39c74 added.

**How it showed.** A listener that takes its group as a header, or a batch as `ConsumerRecords`, started and then failed on its first record for ever.

**Cause and fix.** Our container neither put the group on the thread nor asked whether the listener wants a poll's result. It does both now, at no cost.

**Tests.** `ListenersTest.aListenerCanTakeItsGroup` and `aBatchListenerCanTakeConsumerRecords`.
