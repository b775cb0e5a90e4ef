# restore-hides-records, restore-rewrites-the-past

**Found by** an independent tester (a model).

**How it showed.** After a restore, a search for a category that was added after the backup found none of its records or flows, and reported no gap. And
`policy where --at` gave the backup's policy for any time up to the resume.

**Cause.** Both took what the restored roots know for all that had happened.

**Fix.** A search by category also matches the ids that a restore set aside, which show as `*N`. `--at` fails for a time between the last known version and the resume.

**Cost.** Such a search may return records of other lost categories. `--at` also fails for the time between that version and the backup, which the roots do not know.

**Test.** `ReportTest.aCategoryThatARestoreLostMayBeTheOneAskedFor`, and `EmptyStartTest.foldersThatAreAllCopiedBackServeNoOldPolicy`.
