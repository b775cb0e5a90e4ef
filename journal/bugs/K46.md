# A handler that kept throwing held up all of its consumer's partitions

**Found by.** It was a known limit at 175101c.

**How it showed.** With no dead-letter topic, one record stopped every partition of the consumer.

**Cause.** The record stayed at the head of the one queue that they share.

**Fix.** Its partition is fetched again after a pause that grows to 0.5 s, and the others go on. A batch from several partitions
is first taken apart. A damaged label still stops its partition until an admin decides, since passing it would lose a record.

**Cost.** Such a batch comes again one record at a time.

**Test.** `FailedRecordTest.withNoDeadLetterTopicAFailingRecordHoldsUpItsPartitionAlone`.
