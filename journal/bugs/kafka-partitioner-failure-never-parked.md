# kafka-partitioner-failure-never-parked

**Found by** an independent tester (a model), in the fix for [kafka-closed-producer-loses-tasks](kafka-closed-producer-loses-tasks.md).

**How it showed.** A partitioner threw `IllegalStateException` for one record, in a task that the handler joined. The input came 64 times in 33 s, and was never parked.

**Cause.** That fix took every exception of this class for a closed producer, which is worth another try.

**Fix.** What is thrown from within `partition` is the task's own failure again. Asking only whether the producer is closed would have missed one that has failed for good.

**Cost.** None. A task whose partitioner throws, and that nobody joins, loses its output like any task that throws.

**Test.** `HandlerTasksTest.anInputWhosePartitionerThrowsInATaskIsParked` failed without the fix.
