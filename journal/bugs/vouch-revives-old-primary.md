# A vouch after a restore of the roots revived the old primary

Found by an independent tester (a model).

**How it showed.** The old primary came back, took the mark, and acknowledged writes vanished.

**Cause.** The vouch wrote a mark with no former primaries.

**Fix.** It keeps the list and adds the backup's own primary. A backup cannot know later primaries, so the mark also notes the time of the vouch: another server that lacks the token and has an older folder counts as replaced. A server that the backup lists as replaced cannot be vouched for.

**What was wrong on the way.** The time was first noted in milliseconds. PostgreSQL gives a file's age in whole seconds, so a backup restored in the second of the vouch was refused. `RecoveryTest` showed that in its second run.

**Cost.** A standby that was behind, and is older than such a vouch, needs `touch PG_VERSION` before it may take over.

**Test.** `OldPrimaryTest.norDoesAVouchForAControlPlaneThatWentBack`. Both its cases failed when the vouch wrote no former primaries.
