# backup-restored-twice, second-resume-skips-owner

**Found by** an independent tester (a model). A second one broke the first fix.

**How it showed.** A backup of the roots was restored, a category was added and stored, and the same backup was restored again with another category before that one. `sql vouch` failed, and the whole database stayed refused.

**Cause.** Each resume set the same 256 ids aside after the backup's, and gave out the next ones again. Versions avoid this by jumping to the time of day. There are too few ids for that.

**Fix.** A resume writes into the directory how many ids are taken. Wardens keep that on disk with the cells, and give it back to restored roots. The next resume sets all of those aside too.

**What failed.** The first fix remembered the names, so that a category kept its id and its rows stayed readable. But owners approve a resume against the backup's policy, where that category is new. So an admin alone
could resume with looser rules for it, and ads read its rows. I had seen that gap and let it pass because the old code had it too, whenever the ids happened to match.

**Not taken.** Refusing only the affected rows by rewriting their labels would destroy good ones after a resume with the wrong file.

**What is left.** With every warden's disk lost as well, nothing outside the backup knows the count. The database is then refused, unless the ids have the same names again.
The finder's own script deletes those disks' files, so it still shows the bug. The README had dropped the row; another tester noticed that when it ran all the scripts.
That refusal is the intended end, and `aSecondRestoreThatNoWardenRemembersEndsInARefusal` holds it.

**Cost.** Data with a category that is newer than the backup can go only to carriers after every restore, where a second one with the same file used to keep it. A second restore uses up 256 more ids. Two optional fields are new.

**Test.** `RestoreTest.aBackupThatIsRestoredTwiceGivesNoIdToASecondName` on real roots, and `RootsRecoveryTest.aBackupThatIsRestoredTwiceClosesOnlyTheRowsOfLostCategories`, which was an expected failure, on a database.
