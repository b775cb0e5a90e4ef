# A key lost its label when an insert raced a rollback

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** Two transactions inserted the same key. The first rolled back because of a faith, and the second went
ahead. Ads was blocked from the key until the second committed, and then read the row as public.

**Cause.** Reads trusted that a row has taken in the tombstone of its key. A rollback leaves its tombstones only after it has
freed the key, when the waiting insert has already looked.

**Fix.** Reads and keyed writes join a row's tombstone. A read of permitted rows carries any tombstone that its row lacks.
`sql correct --key` lowers the tombstones of the rows that it corrects, or the correction would have no effect. Writing the
tombstones before the rollback does not work: the second connection would wait for the first. A tombstone of format 1, which
a whole slot shares, is still joined only for absent keys.

**Cost.** A look for a tombstone with each keyed row, in tables that have ever had a delete. A row that was corrected by key
under an earlier release, and whose key had once been deleted, must be corrected again.

**Test.** `LateLabelsTest.insertThatWaitedForASecretRollbackHasItsLabelUntilItIsCorrected`.
