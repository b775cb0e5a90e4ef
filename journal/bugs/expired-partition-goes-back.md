# expired-partition-goes-back

**Found by** an independent tester (a model).

**How it showed.** A quiet partition's records expired, all brokers crashed, and one came back from a backup. The old disk led, 100 new records got offsets
40 to 139, and a group that had committed 100 skipped 60 of them.

**Cause.** `LogEnd.of` read only batches, so a sound copy with one empty segment ranked below any old copy that had a record.

**Fix.** A copy with no batch ends just before its first segment's offset, in the epoch that its `leader-epoch-checkpoint` has there.

The suggested fix stopped at that, and is not enough. A follower that is rebuilt after the records expired has no epochs at all, as Kafka clears them
when it starts a log afresh. With two such copies the old disk would still win. Only committed records expire, so `LogEnd.withEpochs` gives
such a copy the newest epoch among those that it reaches past. That case was read from Kafka's source, and has only a unit test.

**Cost.** One small file is read for each empty partition at a start.

**Tests.** `FullestCopyTest.anOldDiskDoesNotLeadAPartitionWhoseRecordsHaveExpired`, which ended at offset 40 for 60 without the fix, and `LogEndTest`.
The first draft of the test waited for Kafka to delete the segments, which it does only every five minutes. The finder's script now gets 100 of 100.
