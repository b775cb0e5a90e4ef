# An input was committed though its task had no zone and could not send

**Found by.** An independent tester (a model).

**How it showed.** With no fault at all, 0 of 5 outputs and 5 inputs committed, in five ways. The task (1) borrowed a buffer from a queue, ran on Spring's scheduler
(2) with a `TaskDecorator` or (3) with virtual threads, (4) started a thread, or (5) was Reactor's on a plain `Executor`. In the first, nothing was logged.

**Cause.** A call heard of a refusal through the task's zone, so the refusal for having no zone reached nobody. In 2 to 4 the task should have had one.

**Fix.** Work in no zone keeps its way to the call that it came from, and passes that on. The call waits for such tasks, and fails if a producer or keyed state refuses one.
The agent looks through the wrapper of 2, and takes the scheduler of 3 for the application's. A thread keeps its zone while its call waits for it, for up to 30 s.

In 1 and 5 the task still has no zone, as docs/agent.md says: what it sends may be another request's. The input now stays uncommitted, and the log names the remedy.
The finder's script wants five outputs, so for these two it says that its rig failed: 0 outputs, 0 committed. For 2 to 4 it gives 5 of 5.

Waiting for every library's task was too much. Guava's sequencer leaves a relay in the pool after its task is cancelled, which an existing test caught. Guava's two relays are not waited for.

One task object that two calls have queued at once was mended later, in [kafka-task-gaps](kafka-task-gaps.md).

**Cost.** A handler whose task always sends in no zone now makes no progress, and repeats its other outputs, until its code is changed.
A library's loop that a handler starts on a pool holds up a commit for 30 s, like any endless task.

**Test.** `HandlerTasksTest.anInputComesAgainIfItsTaskHadLostItsZone`, which replaces an expected failure, `aLibrarysTaskIsWaitedForThoughItHasNoZone`,
`aThreadThatATaskStartsHasItsZoneWhileTheInputWaits` and `SpringSchedulersTest`. They were not run without the fix.
