# Each long task stalled a consumer for 30 s, not only the first

**Found by.** An independent tester (a model), in the fix for kafka-backlog-outruns-wait.

**How it showed.** A handler scheduled a reminder for one record in 100. The committed offset rose by 100 every 30 s, and the consumer ran at 3 records a second.

**Cause.** A call's clock starts again when an earlier call's tasks end. That went by when the end was noticed, and only the oldest call is looked at. So tasks that had ended
30 s ago, behind one that was given up, gave the next long task 30 s more.

**Fix.** A task notes when it ends. Nobody tells that of a thread, a stage or a cancelled task. One of those counts as ending when that is noticed,
unless a wait has run out since the last look at it. Dropping the held tasks of an excused place was turned down: one slow task would end the wait for a pool's whole queue.

**Cost.** None.

**Test.** `HandlerTasksTest.aTaskThatEndedLongAgoGivesALaterOneNoMoreTime`. It was not run without the fix. The finder's script now commits all 15,000 records in 40 s.
