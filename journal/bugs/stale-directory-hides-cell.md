# stale-directory-hides-cell

**Found by** an independent tester (a model).

**How it showed.** A cell was added while one root was cut from the others. Beginning at that root, `why` said that records of the new cell did not exist, and `audit flows` undercounted "with no gap".

**Cause.** `AdminClient.directory` allowed 1 s, but a root with no leader takes 3 s to fail, so no other was asked. The fallback took that same root's old directory, and nothing marked it.

**Fix.** If the first root is slow or fails, all are asked. If none confirms the directory, the newest that any has heard counts, and `knownCells` says that it is unconfirmed.
The commands and the console then call their answer incomplete. A program that gives `AuditReader`'s constructor a plain list of cells still vouches for that list itself.

**Cost.** While the roots have no majority, no answer from the audit is complete, and a frozen node delays it by up to 3 s more.

**Test.** `FailingRootsTest`: `aCellThatOnlyTheLastRootConfirmsIsFound`, `withoutAMajorityTheNewestDirectoryCounts` and `aRecordIsSaidNotToExistOnlyIfTheRootsConfirmedTheCells`.
