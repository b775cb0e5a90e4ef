# valve-flushes-async-unchecked

**Found by** an independent tester (a model).

**How it showed.** While a request was suspended, a valve of the application's read a faith, set it as a header and flushed. A browser got it with status 200.

**Cause.** The fix of [own-valve-answers-unchecked](own-valve-answers-unchecked.md) stood down once the filter had the request. A valve holds Tomcat's own response, which stays open while the request is asynchronous.

**Fix.** It stands down only for what the filter's reply itself is writing.

**Cost.** One more check for such a write, in applications with valves of their own.

**Test.** `ListenersTest.whatAValveFlushesWhileARequestIsSuspendedIsChecked`.
