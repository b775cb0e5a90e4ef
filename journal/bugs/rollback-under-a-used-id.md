# rollback-under-a-used-id

**Found by** an independent tester (a model).

**How it showed.** A rollback sent with the id of an earlier loosening got that one's answer, and the loose policy stayed.

**Cause.** `PolicyDesk.repeated` compared only changes that were texts.

**Fix.** It works out the text that the rollback would have given then, and compares that with the stored one.

**Cost.** A repeated rollback rebuilds the version that it replaced. If its target's text has been dropped since, nothing is compared: see rollback-retry-text-gone.

**Test.** `AdminApiTest.aCommitsIdCannotStandForAnotherRollback`.
