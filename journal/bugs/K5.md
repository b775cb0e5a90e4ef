# Two lost disks lost records with no error

**Found by.** It was a known limit at 175101c.

**How it showed.** With one broker away, the other two lost their disks. All three came back, and went on with half of the acknowledged records.

**Cause.** The third copy cannot tell what it missed. With two of three disks gone, even the metadata that says who was in sync is its own old one.

**Fix.** `NewDisks`. A node marks an empty folder until it has caught up. No node votes while most are empty and one is not, no broker starts while most are marked,
and a marked last leader does not hand on a partition of which another copy is marked too. The log names the nodes. An operator puts a disk back, which loses nothing, or deletes the marks.

The first version held only the brokers. The controllers would then have elected the node with old metadata, and written over what a disk that is found again holds.

Two folders that were restored from backups had no mark. Now a folder has the roots' `Birthmark`, a file named after its own inode, and a copy is marked like an empty folder.
If all folders are copies, the operator has moved or restored the cluster, and it starts. This made one test wrong, which stood for a disk that is found again by copying its folder. It now moves the folder.

**Cost.** Two empty or copied folders now need an operator, also if the third copy happens to be whole or the copies are current. A start asks each peer two more questions.

**Test.** `BrokerRecoveryTest.afterTwoLostDisksNoBrokerServesUntilOneIsFoundAgain`, whose first half was the expected failure, and the second half of `aLargerClusterComesBackWholeWithAnEmptyDisk`.
`twoBackupsDoNotServeWithoutTheirDisksButAWholeCopiedClusterDoes` failed without the fix.

## Disks that are rolled back in place

Every byte and inode of all three disks is then as after a power cut, so no rule on the nodes can tell. [The roots can](../witness.md). A node that they find behind takes the same mark as a copy.
`WitnessedBrokersTest` replaces the expected failure, which asked for the lost records back. A cold start of brokers now waits for the roots.

## Given up

- **The records are gone if both disks are.** Only a third copy could keep them. With three nodes, that stops all writes whenever one is down, which breaks the promise that one may fail.

