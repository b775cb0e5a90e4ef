# free-key-taken-meanwhile

**Found by** an independent tester (a model).

**How it shows.** A public insert takes a key that an uncommitted `INSERT ... SELECT` has left free, or does so on an older snapshot. Its row is public for good.

**Cause.** `pmesh.revive` looks for the tombstones of many free keys on the caller's snapshot, and a lookup that finds a row does not read them.

**Fix.** Those tombstones are committed before the insert runs. A row that does not see them was in the index before it began. A transaction above `READ COMMITTED` that gave
rows keys compares, at its commit, the tombstones on its snapshot with the present ones, and fails with 40001 if its keys have gained a label.

**Not taken.** A check inside `pmesh.revive` would have failed the labelling transaction itself, whose snapshot is older than its own tombstone.

**Cost.** The label stays if the insert fails or is rolled back. Such an insert takes a short transaction more, over the spare connection if its own is busy. The check is one round trip for each table,
or three if it has had such tombstones. In auto-commit mode it reads all of the table's. None of this was measured.

**Limit.** At first nothing was committed ahead while format 1 was served: see [free-keys-before-close](free-keys-before-close.md).

**Test.** `FreeKeysTest.freeKeyThatIsTakenBeforeTheCommitHasTheLabel`, the former expected failure, `freeKeyThatIsTakenWhileTheInsertRunsHasTheLabel` and
`olderSnapshotThatTakesAFreeKeyMustRunAgain`.
