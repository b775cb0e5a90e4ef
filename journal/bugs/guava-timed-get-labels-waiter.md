# guava-timed-get-labels-waiter

**Found by** an independent tester (a model).

**How it showed.** A request with religion gave a lambda to a `listeningDecorator` pool. Other code's `get` on the future timed out. A public zone was raised by that, and a thread in no zone had all its later public requests blocked.

**Cause.** Guava calls the future's `toString` for the exception's message, and `Futures.ShowTask` labels whoever does so. It came with the fix that labels a waiting future's text, which stays, as that was a leak.

**Open.** There was no time to try a fix. A lambda's text holds no data and needs no label, while a named task's may.

**Test.** `AfterTheScopeTest.aWaitForGuavasFutureThatTimesOut` is expected to fail.
