# `doctor` passed while vouching was due

Found by an independent tester (a model).

**How it showed.** It exited 0 after a restore of the roots, and after a crash that no guard had yet seen.

**Cause.** It read only the doubts that a guard had stored.

**Fix.** `doctor` and `status` get the guards' verdict from `ShardCheck`, which also asks the witness. They still do not compare the meanings of ids.

**Cost.** `status` now exits 1 while a vouch is due.

**Test.** `OldPrimaryTest.aCrashIsReportedBeforeAnyGuardComesUnlessTheStandbyWitnessedIt` and `norDoesAVouchForAControlPlaneThatWentBack`.
