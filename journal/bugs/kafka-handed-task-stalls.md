# Three ways of handing on a task held up its input

**Found by** an independent tester (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A task of Guava's `whenAllComplete` had no zone, so its input came again without end | It counted as a library's loop | It counts as one job |
| A listener that its executor turned down held the input for 30 s | Guava only logs the rejection | The rejection ends the wait |
| A task that Spring schedules with a `Trigger` has no zone | It counts as a library's loop | None. docs/agent.md now names it |

The third is right as it is. Such a task hands itself in again after each run, so as one job it would keep the zone of the request that set it up for ever. `Zone.current().wrap` gives it one.
The finder's script therefore still reports that case.

**Cost.** None.

**Test.** `HandlerTasksTest.aTaskThatCombinesGuavasFuturesHasTheZoneOfItsCaller` and the listener in `aTaskThatWasCancelledOrTurnedDownIsNotWaitedFor`. Both failed without the fix.
