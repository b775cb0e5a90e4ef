# A copied cluster that is killed in its first start is held

Open. No fix has been tried.

**Found by** an independent tester (a model).

**How it shows.** All three folders are copies. The nodes are killed when the first has taken its `new-disk` mark away. The next start says that two nodes have lost their disks. Deleting the marks brings all records back.

**Cause.** `NewDisks.allAreCopies` lives only in memory, and each node unmarks on its own. The other two are then a majority of copies beside an original.

**A possible fix.** Write the verdict into the mark before voting, and do not count such a mark as a lost disk. A copy of that folder must still count as a copy. It needs `BrokerRecoveryTest`.

**Test.** `NewDisksTest.aCopiedClusterThatIsKilledInItsFirstStartIsHeld`, an expected failure.
