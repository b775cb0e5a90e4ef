# two-step-resume-skips-retention

**Found by** an independent tester (a model).

**How it showed.** A backup from before the audit's retention was resumed with no consent, and `opt_out` was applied next. Expired withdrawals were lost with no word.

**Cause.** Only a resume whose own policy had consent checked the retention.

**Fix.** Any other notes that choices may be lost, so `opt_out` waits for `consent import --complete`.

**Left.** Records that expire between the resume and that later policy.

**Test.** `FormerPlanesTest.afterAResumeFromBeyondTheAuditsRetentionOptOutWaitsForAnImport`.
