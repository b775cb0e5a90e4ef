# Two lost disks lost records with no error (partly open)

**Found by.** It was a known limit at 175101c.

**How it showed.** With one broker away, the other two lost their disks. All three came back, and went on with half of the acknowledged records.

**Cause.** The third copy cannot tell what it missed. With two of three disks gone, even the metadata that says who was in sync is its own old one.

**Fix.** `NewDisks`. A node marks an empty folder until it has caught up. No node votes while most are empty and one is not, no broker starts while most are marked,
and a marked last leader does not hand on a partition of which another copy is marked too. The log names the nodes. An operator puts a disk back, which loses nothing, or deletes the marks.

The first version held only the brokers. The controllers would then have elected the node with old metadata, and written over what a disk that is found again holds.

Still open: the records are gone if both disks are, and two folders restored from backups have no mark. Requiring three copies would stop writes whenever one broker is down.
To notice two backups, the third node would have to know of writes that were made while it was away, and no disk that is left does.

**Cost.** Two empty disks now need an operator, also if the third copy happens to be whole. A start asks each peer one more question.

**Test.** `BrokerRecoveryTest.afterTwoLostDisksNoBrokerServesUntilOneIsFoundAgain`, whose first half was the expected failure, and the second half of `aLargerClusterComesBackWholeWithAnEmptyDisk`.
