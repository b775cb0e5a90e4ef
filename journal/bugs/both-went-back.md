# both-went-back

**Found by** the developers (models), who listed it as known. It is mended in part.

**How it showed.** A row gained religion. The database and the control plane were both restored to before that, and the row was served without it.

**Cause.** The only other copy of a table's high-water label was at the roots.

**Fix.** The enforcers' counts in the audit have each label that went to each table. The first vouch after a restore of the roots raises the high-water labels by them (`Vouching.recallWrites`).

**Not taken.** A record for each raise would make allowed writes need the audit. Reading each table under all that it may hold closes every carrier table to all purposes, for good, in the one case that backups are kept for.

**Left.** Labels that the audit lacks too: it was lost with the roots, or a writer died before its next report. Then no byte that survives differs from a site that never had the write, and the row has the values and the label of the backup. The command warns of gaps.

**Cost.** That vouch reads all counts. A table of the same name in another database can lend it labels.

**Test.** `OpenRollbacksTest` has both cases, and the second is expected to fail.
