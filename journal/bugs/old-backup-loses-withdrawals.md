# old-backup-loses-withdrawals

**Found by** an independent tester (a model).

**How it showed.** With seven days of audit, a backup of nine days was resumed. A withdrawal from its second day was gone, and her data went to ads.

**Cause.** The resume took a complete answer of the wardens for the complete past.

**Fix.** A backup has its time. A resume with consent is refused if that, or for old disks the last version's time, is before the audit's retention. `--without-audit` is the admin's word that she will import all choices first.

**Not taken.** Resuming as `opt_in` keeps the grants that lost withdrawals had ended. Keeping refusals for ever would outlive the retention that an operator chose.

**Cost.** Old disks whose policy has not changed within the retention need that word too.

**Test.** `LostSpanTest.aBackupFromBeforeTheAuditsRetentionIsResumedOnlyOnAnAdminsWord`.
