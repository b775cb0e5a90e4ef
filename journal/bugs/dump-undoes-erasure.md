# dump-undoes-erasure

**Found by** an independent tester (a model).

**How it showed.** After `pg_dump`, `pmesh consent erase 5`, `pg_restore` and `pmesh sql enrol`, a carrier read member 5's rows again. Ads did not. Neither `enrol` nor `vouch` told of it.

**Cause.** Only a vouch repeats erasures, and a restored dump needs none.

**Fix.** Each table records in which copy of the database it was last free of erased rows. A dump keeps that record and makes another copy. Rows that come back with their labels, and a rollback that a guard finds, void it too.
If anybody has been erased, guards refuse such a table under `subjects` until an admin repeats the erasures. If nobody has, the first guard renews the record, so that a later first erasure closes nothing.

**A wrong guess.** Repeating the erasures in `pmesh sql enrol` left out operators, Java, and services that were running.

**What is left.** Rows with no label, as from a dump made before enrolment, cannot be told from new ones. Clients of an open table are not bound.

**Test.** `RestoredTablesTest.erasedMembersStayOutOfReachUntilTheyAreErasedAgain`, `RollbackRecoveryTest.baseBackupIsRefusedUntilErasuresAreRepeated` and `ConsentCommandsTest`.
