# kafka-cancelled-timers-stall

**Found by** an independent tester (a model), in the fix for [kafka-excuse-outlasts-ended-task](kafka-excuse-outlasts-ended-task.md).

**How it showed.** With transactions, a handler kept a 10-minute timer for each session and cancelled it at the session's next record. It stalled for 30 s at every sixth record, and handled 49 of 400 inputs in 245 s.

**Cause.** A cancelled task counted as one that had ended, so its place was waited for again.

**Fix.** A watched task that was cancelled before it began shows nothing. It makes room for another, and the excuse stands until one has run.

**Cost.** After such a cancellation, tasks from that place are not waited for until one has run, so a crash can lose what they send ([K3](K3.md)). A timer that does fire still brings one more stall.

**Test.** `HandlerTasksTest.theyAreSoOnlyOnceOneHasRunHoweverManyWereCancelled` failed without the fix. The tester's script then handled all 400 in 61 s, as it did with timers that are never cancelled.
