# kafka-excuse-outlasts-ended-task

**Found by** an independent tester (a model), in the fix for [K3](K3.md).

**How it showed.** Two tasks of 33 s had ended, and so had some 60 short ones from the same place. The rest were still not waited for, and a kill lost 334 of 400 outputs.

**Cause.** Each excuse of a place lasted longer than the one before, up to half an hour, whatever ended meanwhile. That was meant for tasks which end only because the consumer has gone on. Also, only one task was watched for an end.

**Fix.** The growing time is deleted. An excuse ends as soon as one of up to 64 watched tasks from its place has ended, unless [it was cancelled](kafka-cancelled-timers-stall.md).

**Cost.** With transactions or keyed state, a task that can end only after a later call stalls its consumer for 30 s each time. So does each dropped task from a place whose other tasks end.

**Test.** `HandlerTasksTest.theyAreSoAfterEachSlowTaskWhicheverHasEnded` failed without the fix. The tester's script then lost none of 400.
