# diff-after-restore

**Found by** an independent tester (a model).

**How it showed.** The console gave 404 for what the version that resumed a restore had changed.

**Cause.** It compared with the version's number less one, and numbers jump there.

**Fix.** It takes the version before from the history. That diff then listed the 320 ids that a restore sets aside, which are now left out.

**Cost.** One more call to the roots.

**Test.** `AfterRestoreTest`.
