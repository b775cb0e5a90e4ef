# late-categories-stranded

**Found by** the developers (models), who listed it as known. It is open.

**How it shows.** After a restore of the roots, data with a category that is newer than the backup reaches only carriers, for good.

**Cause.** The resume sets the lost ids aside, since nothing says which names they had.

**What was tried.** Giving a name its id back let an admin alone loosen that category, as owners approve against the backup, where it is new ([backup-restored-twice](backup-restored-twice.md)).
A sound fix needs the lost names with their owners and rules, which only the lost versions had. Keeping each version in the audit would do, and has not been built.

**Test.** `RootsRecoveryTest.aCategoryThatIsNewerThanTheBackupReachesItsPurposeAgain` is expected to fail.
