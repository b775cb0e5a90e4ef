# Inputs were committed although their tasks had found the producer closed

**Found by** an independent tester (a model).

**How it showed.** A service closed its producer before its consumer at SIGTERM. 164 of 200 inputs were committed with no output.

**Cause.** A closed client throws from `send` and calls no callback. The exception went into the task's future, and the call counted the send as answered.

**Fix.** A `KafkaException` or `IllegalStateException` that the client throws at a task fails the call.

**Not taken.** Doing so for every exception. One from a partitioner would come at each try, and the record could no longer be parked. Going by the class [did not keep it out](kafka-partitioner-failure-never-parked.md).

A pool that is shut down first may also cancel or drop tasks, which are not waited for. The manual now says to close the consumer first.

**Cost.** A task that catches such an exception has its input repeated.

**Test.** `HandlerTasksTest.aSendThatAClosedProducerThrowsAtATaskFailsItsCall`. It failed without the fix.
The finder's script now loses none of 200.
