# A purpose newer than the backup locked its database

Found by an independent tester (a model).

**How it showed.** After a restore of the roots, `sql vouch` failed, and every table stayed refused.

**Cause.** `Meanings.isSetAside` looked only at categories.

**Fix.** It accepts a purpose that was set aside too. No destination has that purpose.

**Cost.** As with categories, the rest of such a label's fingerprint goes unchecked. For an id that was given out twice, see [backup-restored-twice](backup-restored-twice.md).

**Test.** `RootsRecoveryTest.aPurposeThatIsNewerThanTheBackupLeavesTheDatabaseOpen`.
