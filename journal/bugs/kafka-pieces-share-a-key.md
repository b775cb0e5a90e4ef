# Compaction would erase a dead letter's pieces

**Found by** reading the fix of [K4](K4.md).

**How it showed.** All letters of a record that was parked in pieces had one key. A compacted dead-letter topic keeps only the last, which has none of the record's bytes. The test shows the keys, and runs no compaction.

**Cause.** The key was what kept the pieces in one partition.

**Fix.** Each piece's key also says where the piece belongs, and the partition is chosen by the record's place.

**Cost.** None.

**Test.** `FailedOutputTest.aRecordNearTheLimitIsParkedWholeAndOneOverItInPieces`, whose new assertion failed without the fix.
