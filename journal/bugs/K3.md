# An input was committed before its handler's task had sent

**Fixed.** Nothing is committed because time ran out: see [the design](../kafka-no-clock.md). Periodic tasks and sealed items are work like any other, and `Zones.detach` exempts.
A bare item in a queue still holds nothing back. A handler that needs that returns a stage.

**Test.** `AwaitedWorkTest.aYearBringsAnErrorAndNoCommit`, `SharedPoolTest`, `QueuedItemsTest` and `AsyncHandlerTest`.

## Before that

**Found by.** It was a known limit at 175101c. An independent tester (a model) reproduced it.

A second tester found kafka-input-committed-before-task and kafka-one-slow-task-ends-waiting in the first fix.

**How it showed.** A kill lost 15 of 15 outputs that were to be sent by tasks.

**Cause.** A call knew only of sends that had begun.

**Fix.** A zone tells its call of each task that it hands to a pool or timer, wraps, or adds to a `CompletableFuture`. The commit
waits until they have ended, for at most 30 s, while the consumer goes on. The first version missed `runAsync`, which brings its zone
by another way. Watching the stage and not its callback mended that, and also ends the wait for a callback that is never called.

That left out transactions, keyed state and parked records, where the commit comes before the next call. Two things stood in the way.

- A task that wrote state waited for the very draft that would wait for it. Now the call lasts until its tasks have ended, also if the handler threw, so
  they write into its draft and send in its transaction. A consumer's first write lets the tasks of earlier calls end first.
- A task that never ends would cost each record the whole limit. Now only the first from each place in the code does. That place is excused until one of its
  tasks ends (at first also for longer each time, which was [a bug](kafka-excuse-outlasts-ended-task.md)). Giving up on all of a consumer's tasks was turned down: one worker that is started lazily would end the protection for good.

A task that was rejected, run by its caller, removed from its pool, or cancelled in a `Timer` or `Zones.scheduler` never counted as ended. Now it does.
A task in a pool that is not the JDK's, such as Netty's, was never waited for, and now is.
Guava's `ExecutionSequencer` needed no change. An excused task that sends through the consumer's transactional producer gets an error. It used to join a later call's transaction.

The second tester lost outputs in four more ways, all mended. After one slow task, a full backlog gave up on all tasks; that shortcut is gone. A send's callback handed on a task
after the call had found that it had none, so callbacks that are yet to run now count. `completeAsync` was not watched. And a future that was cancelled or timed out
ended the wait while its task still ran.

Reading the code showed one more: a task whose send or write was refused, as with no lease, ended like any other, and its input was committed. Such a refusal now fails the call.

A third tester found kafka-backlog-outruns-wait: time in a pool's queue counted, so after an outage 3,000 short tasks ran out together. A call's clock now starts again when an earlier call's
tasks end, and a consumer that is 10,000 calls ahead polls while it waits. A thread that inherits the zone is now waited for too, which covers the virtual threads of
kafka-virtual-or-grpc-not-awaited. An ordinary thread has its zone only while the call lasts, so the call lasts until it ends.

Still open: bare queue items, periodic tasks and tasks of over 30 s are not waited for. Nothing tells a late one from an endless one.
Tasks in no zone and gRPC's callbacks have files of their own: kafka-zoneless-task-loses-output and kafka-virtual-or-grpc-not-awaited.

**Cost.** With transactions or state, tasks of different calls no longer overlap, and a delayed task holds up the consumer for its delay. A thread holds up the consumer while it runs, an endless one for 30 s. Each task costs a stack trace.
A rebalance waits up to 10 s for a dropped task, and then repeats those inputs.

**Test.** `HandlerTasksTest`, whose cases were seen to fail without the fix but for the one with Netty, and `InputLastTest.anInputWaitsForATaskThatHasYetToSend` and `aTaskThatNeverRunsHoldsUpTheCommitForALimitedTimeAndNoRecord`.
`HandlerTasksTest.timeInAPoolsQueueDoesNotCountWhileEarlierTasksEnd` shows the clock. `anItemInAQueueIsNotWaitedFor` is expected to fail.

## Given up

- **Tasks of over 30 s, and periodic ones.** A task that will send late and one that will never end have done the same up to any moment. A rule that never commits the first one's input early never commits the second's,
  and its partition then stops for good. A handler that starts a timer or a worker on first use is ordinary. So there has to be a limit, and any limit has this gap.
- **Bare items in a queue.** The same holds, and more often. An outbox, a pool of buffers and a list of recent events all get the same `add`, and nothing tells when whoever takes an item is done with it.

## Sealed items

**Fix.** The agent tells a call of each `Sealed` that it queues, and `open()` tells of the zone that takes it. `Outbox` keeps the regular commits behind that input until the zone has ended and its sends are answered.

Treating an item as a task was turned down without being built. A call waits for tasks when it has transactions or state, after a failure, and when it is 10,000 ahead. A list of recent events, or a worker that waits for a full batch, would then stall
its consumer. So no thread waits for an item, and only the committed offset stays behind.

**Still open.** A transaction commits past the items, as it has to carry its offset. So do closing and a rebalance, or a short-lived member with a queue that nobody empties would never commit. A worker's failed send does not bring the input back.

**Cost.** With a queue of sealed items that nobody opens, commits lag by 30 s, and a crash repeats that much more.

**Test.** `QueuedItemsTest`. The kill and the three ways of queueing failed without the fix. `aQueueThatNobodyEmptiesHoldsUpNeitherTheHandlerNorTheLastCommit` passes either way, and guards against a stall.
