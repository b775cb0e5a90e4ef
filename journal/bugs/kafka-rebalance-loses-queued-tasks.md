# kafka-rebalance-loses-queued-tasks

**Found by** an independent tester (a model), in the fix for [kafka-shared-pool-loses-tasks](kafka-shared-pool-loses-tasks.md).

**How it showed.** After a rebalance, 400 inputs came again and their tasks queued behind the old ones. They were committed after 30 s, and a kill lost about 125 outputs.

**Cause.** An end was noted only when a consumer looked at the task's call, and nobody looks at the calls of a partition that was taken away. The first fix had kept to such looking, so as not to touch the agent.

**Fix.** A task notes its own end. Threads and bare stages tell nobody, so theirs are still seen only by looking.

**Cost.** One lock at the end of each task of a handler.

**Test.** `SharedPoolTest.soDoesOneWhoseCallNobodyLooksAt` failed without the fix.
