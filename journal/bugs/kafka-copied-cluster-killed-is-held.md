# A copied cluster that was killed in its first start was held

**Found by** an independent tester (a model), in the fix for [K5](K5.md).

**How it showed.** All three folders were copies. The nodes were killed when the first had taken its `new-disk` mark away. The next start said that two nodes had lost their disks.

**Cause.** That all were copies was known only in memory, and each node unmarked on its own. The other two were then a majority of copies beside an original.

**Fix.** Before it votes, a node that finds only copies renames its mark to `copied-cluster`. That is no lost disk, but still tells a slower peer that this folder is a copy. It goes when the node has the metadata.
A copy of such a folder is marked anew.

**Cost.** One rename and sync.

**Test.** `NewDisksTest.aCopiedClusterThatIsKilledInItsFirstStartStartsAgain`, which was the expected failure, and fails without the fix.
