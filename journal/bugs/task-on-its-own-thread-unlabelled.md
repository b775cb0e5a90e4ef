# task-on-its-own-thread-unlabelled

**Found by** an independent tester (a model), on JDK 25. A task on a thread-per-task executor entered a zone, read a faith and returned it. Its future had no label. Nor had what `StructuredTaskScope.join` returned from a fork in a sub-zone.

**Cause.** The zones that a task has left are remembered by the scope around the task, and only a pool's ticket opened one. A subtask is no `Future`, so it had no advice at all.

**Fix.** Each run of a future's task opens a scope if its thread has none (`TaskFrame`). Subtasks, joiners and the holder behind `invokeAny` are marked as futures are (`OwnThreads`). A scope whose joiner only waits for all tells its owner nothing.

**Cost.** To make, run and read a `FutureTask` on a thread with no scope went from 0.1 to between 0.24 and 0.37 µs of CPU.

**Not chosen.** To give a future all that its thread has ever held needs no scope, but a thread that runs two tasks would pass the first one's label to the second.

**Second inputs.** A plain thread that completed a future itself, with what a scope had returned through an interface, leaked as well. Such a future now has the label that a store into the heap would have.
The first test of that kept failing, and the fix was suspected. The test's own fixture had no barriers.

That fix was in the futures' advice alone, and the tester then handed the same result over by a queue, an `Exchanger` and a `SubmissionPublisher`. A cache and a reactive sink leaked it too.
The rule now has one home, `Mark.labelToGive`, which queues, caches, sinks, mailboxes and Quartz's job data all ask. Mailboxes and Quartz have no test of this input.
Failsafe on a plain `Executor` was reported as well, and is no leak: its future then gives null, and not the task's result.

**Test.** `OwnThreadsTest`.
