# spring-container-stop-deadlocks

**Found by** an independent tester (a model).

**How it showed.** Two listener threads that both stopped their container never returned. And after a listener had thrown an `Error`, `start()` did nothing.

**Cause.** `GuardedContainer.stop` joined each consumer's thread, with no limit, under a lock that the thread wanted. `start` counted consumers that had ended.

**Fix.** `stop` tells all consumers to close, with the new `GuardedConsumer.closeAsync`, and waits outside the lock. A listener does not wait at all. Others wait up to the container's
`shutdownTimeout`, and `stop(callback)` returns at once, as in Spring. The finder's fix had no limit, so a listener in `System.exit` would still have hung the shutdown. `start` replaces ended consumers.

**Cost.** `stop()` can return while a slow listener is at work, with a warning. If the process ends first, that record comes again.

**Test.** Three cases of the starter's `ListenersTest`: two threads that stop, a consumer that died, and a listener that does not return. Each failed without the fix.
