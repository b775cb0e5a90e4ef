# kafka-async-stage-loses-outputs

**Found by** an independent tester (a model), in the fix for [kafka-handed-on-tasks-move-no-clock](kafka-handed-on-tasks-move-no-clock.md).

**How it showed.** A handler ran `supplyAsync(lookup, pool).thenAcceptAsync(send, pool)` with 80 s of backlog. All 400 inputs were committed, and a kill lost all outputs. Guava's listeners lost 85.

**Cause.** A task's place in its queue was taken from when it was handed on. A stage joins the queue only when its input is done, behind the tasks of later calls, whose ends gave it no time.

**Fix.** A task may have joined its queue up to 30 s after the wait began, or whenever a task of its call came or ended. The end of any task from before then gives more time. The second part moves at most four times.

Counting every end for a number of further rounds was turned down without being built. Only the oldest call is looked at, so each call with a dropped task would have had its rounds after the one before.

**Cost.** While other tasks keep ending, an endless task holds its input for 60 s, not 30, and one that keeps handing on work for 180 s. A call whose tasks wait for over 30 s behind later ones more than four times is still given up (K3).

**Test.** `SharedPoolTest.soDoesALaterCallsTaskThatAStageHasBeenQueuedBehind` and `soDoesOneThatWasHandedOnWithinTheLimit` failed without the fix. `anEndlessTaskIsGivenUpThoughOthersKeepEnding` shows the bound.
Two older cases required the early commit, and changed: a later call's task now comes after the limit, and a task's child counts while its parent runs. The tester's script then lost none of 400, with stages or with listeners.
