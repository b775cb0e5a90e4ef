# writer-drops-rest-after-withheld

**Found by** an independent tester (a model), by reading.

**How it showed.** If the policy tightened while a commit waited for its standby, a batch failed with `PM100`, which says that the write stands and must not be repeated. But its rows for later statements had been dropped. By the code, a shared statement would have been run a second time.

**Cause.** The writer took that state for an error that had changed nothing.

**Fix.** It counts as written. A writer gives no counts, so nothing is withheld from its caller.

**Cost.** None.

**Test.** `UnconfirmedPipesTest.aWritersRowsWhoseCountIsWithheldAreWrittenOnceAndTheRestFollow`.
