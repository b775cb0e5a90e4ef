# A task's refused or failed output was lost while its input committed

**Found by** an independent tester (a model), by reading the fix of [K3](K3.md). A second showed it as kafka-refusal-on-consumer-thread-lost.

**How it showed.** The suspected case, a plain `send` with no lease, was right already. Five others lost the output: a refused `trySend`, `forEach` or
`commitTransaction` in a task; a refused `send` in a task that a full pool ran on the handler's thread; and a task that took a send's timeout from its future.

**Cause.** A task's exception reaches nobody, so the adapter has to note it. It did so only in `send`, `get`, `put` and `remove`, and only on other threads.
A failure that `Future.get` had thrown counted as dealt with.

**Fix.** Each of those tells the call. A thrown refusal counts on any thread. At first, the handler's thread counted only while the call had an unfinished task, which the second tester's `thenAccept` on a finished future
need not have. That rule remains for `trySend` and `Future.get`. A record that Kafka will never take
was left to its sender, until [kafka-task-gaps](kafka-task-gaps.md).

**Cost.** A task that catches such a failure and tries again by itself has its input handed over again all the same. So has a handler that catches a refusal.

**Test.** `HandlerTasksTest.anInputComesAgainIfItsTaskWasRefused` and `anInputComesAgainIfItsTaskTookAFailedSendFromItsFuture`. The five cases failed without the fix.
