# A batch's counts did not raise the labels of its transaction's locks

**Found by.** Listing the duties of each path for [the planner](../sql-planner.md).

**How it showed.** A transaction locked a public row, and then ran a batch of updates whose counts told of a row under `religion`. Until its next statement, ads could find the lock busy with `NOWAIT`, and got no label. The same update outside a batch was labelled.

**Cause.** A single write raised the labels of the held locks after its result. The batch had a path of its own, which did so only before.

**Fix.** Both are the same steps now, and `LABEL_HELD_LOCKS` is one of them. `MERGE` had the same gap.

**Test.** `ConflictsTest.aLockHasTheLabelOfWhatALaterCountToldItsHolder`.
