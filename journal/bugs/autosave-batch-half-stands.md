# autosave-batch-half-stands

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** With `autosave=always`, a batch that ended in `COMMIT` failed, and its first entry could still be committed. A savepoint that a batch had set was gone afterwards.

**Cause.** The fix of [autosave-drops-label](autosave-drops-label.md) undid each write of the first batch alone. In the second, releasing the guard's savepoint released all later ones.

**Fix.** A batch with a transaction or savepoint statement runs as it does without that setting.

**Cost.** If such a batch fails, so does its transaction.

**Test.** `IndirectLabelsTest.batchWithControlsIsWholeUnderTheDriversSavepoints`.
