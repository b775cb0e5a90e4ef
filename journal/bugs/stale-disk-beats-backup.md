# A stale disk won over a newer backup

**Found by** an independent tester (a model). The backup's withdrawal and revocation were undone.

**Cause.** The two were compared by the policy's version alone.

**Fix.** They are compared by edition and by the directory's revision too, and a backup's revocations are always kept.

**Cost.** None.

**Test.** `LedgerTest.aBackupWithLaterChoicesOrCellsOutranksADiskWithItsPolicy`.
