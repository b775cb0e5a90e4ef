# kafka-rebalance-loses-thread-per-task

**Found by** an independent tester (a model).

**How it showed.** A handler started a virtual thread for each task, and a semaphore let one work at a time. After a rebalance, inputs came again and their threads queued behind the old ones. They were committed after 30 s, and a kill lost 64 to 133 of 400 outputs.

**Cause.** Nobody tells of a thread's end. It was seen only by looking at its call, and nobody looks at the calls of a revoked partition.

**Fix.** `Tasks.Ends` watches all threads that calls have started. Any waiting call looks at them every 100 ms at most, and again before it gives up. An end is dated to the look before, so an old one gives no more time.

**Cost.** Each look goes through all such threads that were alive at the last, under one lock for the process. That was not measured.

**Test.** `SharedPoolTest.soDoesAThreadOfACallThatNobodyLooksAt` failed without the fix. The tester's script then lost none of 400.
