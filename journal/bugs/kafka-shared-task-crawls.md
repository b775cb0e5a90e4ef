# A backlog that shared one task object came again and again

**Found by** an independent tester (a model).

**How it showed.** Each of 200 calls gave the same `Runnable` to a pool that overrides `afterExecute`. After 75 s and over 10,000 calls, some inputs were still not committed. Nothing was lost.

**Cause.** Calls that share a waiting task object cost each other its zone. The consumer took only the first failed input on its own, and then ran ahead into the same refusal.

**Fix.** After a refusal for want of a zone, it takes all the inputs that it had handed over one call at a time.

**Not taken.** Doing so after every failure. One failed send would then slow up to 10,000 calls that have nothing wrong with them.

**Cost.** Those inputs each wait for their outputs.

**Test.** `HandlerTasksTest.aBacklogThatSharedATaskObjectComesAgainOnlyOnce`. It failed without the fix.
The finder's script stored 200 of 200 outputs in 399 calls, whether the task caught its refusal or threw it.
