# backup-restored-twice

**Found by** an independent tester (a model).

**How it showed.** A backup of the roots was restored, a category was added and stored, and the same backup was restored again with another category before that one. `sql vouch` failed, and the whole database stayed refused.

**Cause.** Each resume set the same 256 ids aside after the backup's, and gave out the next ones again. Versions avoid this by jumping to the time of day. There are too few ids for that.

**Fix.** A resume writes its names, in the order of their ids, into the directory. Wardens keep them on disk with the cells, and give them back to restored roots. The next resume keeps those ids for those names, and sets aside the ones after them.

**Not taken.** Refusing only the affected rows means rewriting their labels, which would destroy good ones after a resume with the wrong file. Remembering only how many ids were used was the first plan. It would have
set aside every category that is newer than the backup, even when the same file is resumed twice, which worked before.

**What is left.** With every warden's disk lost as well, nothing outside the backup knows the ids, and the database is refused rather than misread. Owners approve a resume against the backup's policy, so the
rules of a category that is newer than the backup need no approval, as before.

**Cost.** After a restore the directory is larger by those names, a few kilobytes. A second restore uses up 256 more ids. Two optional fields are new.

**Test.** `RestoreTest.aBackupThatIsRestoredTwiceGivesNoIdToASecondName` on real roots, and `RecoveryTest.aBackupThatIsRestoredTwiceKeepsTheLabelsWrittenBetween`, which was an expected failure, on a database.
