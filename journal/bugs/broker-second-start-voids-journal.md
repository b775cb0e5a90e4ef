# broker-second-start-voids-journal

**Found by** an independent tester (a model), in the journal that 3a39c74 added.

**How it showed.** A broker was started on a folder whose broker was up. It exited with "Address already in use" and looked harmless. After that on all three,
a power cut lost about 3,900 of 4,319 acknowledged records.

**Cause.** The start replayed and recycled the journal before it bound a port, and Kafka takes its own lock later still. Recycling changes a file's salt, so nothing
that the running broker wrote afterwards could be replayed.

**Fix.** A broker locks `broker.lock` in its folder before it touches anything, and keeps it until its process ends. Releasing it when `main` returns was the first draft,
and is too early: the shutdown hook still writes the journal. Control nodes already had such a lock.

**Cost.** None.

**Test.** `RestartTest.aSecondStartOfARunningBrokerLeavesItsJournalWhole`, which loses records without the lock.
