# kafka-cancelled-running-stage-stays-excused

**Found by** an independent tester (a model), in the fix for [kafka-cancelled-timers-stall](kafka-cancelled-timers-stall.md).

**How it showed.** A `runAsync` job of 36 s was cancelled while it ran. Later inputs from that place were committed without a wait, and a kill lost 84 to 351 of 400 outputs.

**Cause.** Nobody tells when a stage begins, so a cancelled one passed for a task that had never run, which ends no excuse.

**Fix.** A cancelled stage counts as one that has run.

**Cost.** A transactional handler whose stages wait until later records cancel them can stall for 30 s again and again.

**Test.** `HandlerTasksTest.aCancelledStageCountsAsOneThatHasRun`.
