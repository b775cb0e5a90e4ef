# kafka-lost-disks-hold-outrun

**Found by** an independent tester (a model), on the fix for [K5](K5.md).

**How it showed.** Two of five brokers lost their disks. The last leader started first, and when the other came up empty it elected a stale copy for 311 of 400 partitions. With a disk put back, 2,445 of 4,000 records were left.

**Cause.** `NewDisks` took a node that was down for one that still had its disk. The repair then asked again for each partition, and got that node's empty log for an answer.

**Fix.** An empty last leader goes on only in a round in which it has read the marks of all its partitions' nodes.

**Cost.** None, as the repair waited for those nodes too.

**Test.** `NewDisksTest`. That failed without the fix. The finder's script was not run again.
