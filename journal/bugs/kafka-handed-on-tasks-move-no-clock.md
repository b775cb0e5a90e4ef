# kafka-handed-on-tasks-move-no-clock

**Found by** an independent tester (a model), in the fix for [kafka-shared-pool-loses-tasks](kafka-shared-pool-loses-tasks.md).

**How it showed.** A handler's one task gave 400 to a pool. The input was committed after 30 s, while they still ended five a second, and a kill lost about 125 outputs.

**Cause.** Only tasks from before the wait began gave more time.

**Fix.** Once all of those have ended, the tasks that are left count in their place, up to four times. Counting every descendant would hold the commit for ever for a loop that hands on work, or a task that schedules itself.

**Cost.** A task that schedules itself holds its input for 150 s, not 30.

**Test.** `SharedPoolTest.soDoesOneThatATaskHasHandedOnIfThatHasEnded` failed without the fix. Its second case and `aTaskThatHandsItselfOnForEverIsGivenUp` show that the wait ends.
