# One failed write in a recovery emptied a partition on all brokers

**Found by** an independent tester (a model), from Kafka's source.

**How it showed.** All three brokers crashed, and one could not write a snapshot of producers as it started. None of 100 acknowledged records was left, on any broker.

**Cause.** Two things. `LogLoader.recoverLog` of Kafka 4.4.0 takes any `IOException` for corruption, and empties the segment. And the nodes compared their logs before that recovery, by the headers of the last segment's batches.
So the last leader was found to have everything, lost it, was elected, and the others were cut to match. A damaged byte in one copy did the same with no failed write, and so did a failed save of `RetentionClock`, which a recovery reads.

**Fix.**

| Part | What it does |
| --- | --- |
| `SegmentScan` | A copy ends where recovery will cut it. It checks the sums of the segments that Kafka will read, and remembers the result for each version of a file. |
| `Recovery`, at an I/O error | Stops the broker, with nothing cut. A segment's snapshot is only a cache, so the first failure to write one is passed over. |
| `Recovery`, after a log has opened | Stops the broker if the log ends before the offset by which it was compared. This holds whatever a later Kafka cuts, and for damage that came after the scan. |
| `RetentionClock` | Logs a failed save. An older time only keeps records longer. |
| `KafkaClasses.hook` | Fails the start unless a hook matches exactly one method. Byte Buddy had passed over none in silence, so only the version's name had guarded them. Any 4.4.x is now taken. |

**Not taken.** Running Kafka's recovery first, and comparing afterwards. A broker registers before it opens its logs, and the controller learns of a crash from that registration, so each log would be recovered twice.
An orderly stop after the error: Kafka could then note a clean shutdown, and skip the recovery that had failed.

**Cost.** After a crash of all brokers, each node reads its unflushed segments once more, where it had read their headers at each round. The time of 5,000 partitions was not measured again.
A partition whose last leader cannot start still waits for it. No release but 4.4.0 was tried, and a new way to write a log that leaves all hooks in place would go unnoticed.

**Tests.** `FaultyRecoveryTest`, `RecoveryTest`, `LogEndTest.aDamagedCopyEndsWhereKafkasRecoveryWillCutIt`, `RetentionClockTest.aTimeThatCannotBeSavedCostsARecoveryNoRecord` and `KafkaClassesTest`.
