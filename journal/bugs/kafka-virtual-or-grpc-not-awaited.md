# An input did not wait for virtual threads or gRPC's callbacks

**Found by.** An independent tester (a model).

**How it showed.** After a kill, 0 of 5 outputs, where they were to be sent by a virtual thread, an asynchronous stub's observer or a callback of its future.
With `transactions` it took no kill.

**Cause.** Only pools and stages told a call of its tasks.

**Fix.** Threads were mended with K3. A gRPC call that is not a blocking stub's now counts from its start until `onClose` has returned, and a listener of Guava's from when it is added
until it has run. The finder expected the listener to follow from the call, but it was not counted while it waited in its pool.

The first run on JDK 25 showed that the fix for threads had a bug. The JDK starts a thread of its own with the first virtual one. That thread inherited the zone and was waited for, and after 30 s it
excused the handler's real tasks from that place: 3 of 5 outputs with `transactions`. A thread that the JDK's thread classes start while they are initialised now inherits nothing.

The finder's fifth case, Reactor on a plain `Executor`, is in kafka-zoneless-task-loses-output.

**Cost.** With transactions or state, the next call waits for the replies. A stream that a handler leaves open, or a listener of a future that never ends, costs 30 s like any endless task.

**Test.** `AwaitedCallsTest` and `HandlerTasksTest.aListenerOfGuavasIsWaitedForUntilItHasRun`, which were not run without the fix. The finder's six other cases give 5 of 5 on JDK 25.
The JDK's own thread has no test: it starts once in a process, and not on JDK 17.
