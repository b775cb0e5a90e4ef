# empty-partition-stays-offline

**Found by** an independent tester (a model) at 175101c, and apart from that by the promise check.

**How it showed.** After all brokers crashed and the last leader lost its disk, partitions with no record had no leader for five minutes.

**Cause.** All copies tied as empty, the tie went to the returning node, and Kafka does not elect a last leader that has a new disk.

**Fix.** Already in 3a39c74: `LogEnd.MISSING` ranks a folder that is not there below an empty one. It costs nothing.

**Test.** `EmptyDiskTest.anEmptyDiskDoesNotLeadAfterAllHaveCrashed` writes to unused topics after each wipe. It was not run again without the fix.
The finder's script passed once here; it showed the bug in only one run of two before, so that alone proves little.
