# A primary whose disk hung was never replaced

**Found by** an independent tester (a model), who froze the volume of the primary's folder.

**Cause.** The keeper saw the sick disk, and logged that it would stand aside. The log was on that disk. Its beats went on from other threads, so no standby voted.

**Fix.** The beats stop if the node has a reason to stand aside, and its main loop has taken no step for a second. That holds wherever the loop hangs, so no order of statements has to be kept.

**Not taken.** Beats that need the loop's progress alone. On a starved machine that would replace primaries that are only slow, and a long replay before a promotion would never end.

**Cost.** Such a failover takes a second more than that of a disk which is only slow.

**Test.** `HungDiskTest`, seen to fail without the fix. Pipes stand in for the volume.
