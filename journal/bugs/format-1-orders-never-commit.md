# format-1-orders-never-commit

**Found by** an independent tester (a model), in the fix for [free-keys-before-close](free-keys-before-close.md).

**How it shows.** A database still serves format 1. Above `READ COMMITTED`, a transaction inserts an order with a serial id, and then its lines by `INSERT ... SELECT` from labelled rows.
All of 20 tries fail with 40001, and each leaves a tombstone. After `pmesh sql close` the first commits.

**Cause.** `FreeKeys.ahead` commits the slot's only tombstone over the spare connection. `FreeKeys.label` then writes the same row, which its snapshot lacks. Each retry has a new id, and so a new slot.

**Tried.** Labelling all free keys ahead instead, while format 1 is served. The order then commits. But each range and each later row of the table has the label until a correction, also after the close, and two cases of
`freeKeysUnderAFirstValueHaveTheLabelBesideGuardsOfFormatOne` fail, as keys under other first values are no longer open. That trades a failure that ends at the close for a lasting block, so it was undone.

**Also tried.** Leaving out the transaction's own tombstone. The insert still failed with 40001 at each try, since `pmesh.revive` locks the same row for every new key.
That lock is how an old snapshot learns of a delete under its key, so it cannot go. A fix needs a second tombstone in the slot, which guards of format 1 fail on, or a new place for it, which changes the stored format.

**Fix.** Format 1 is [no longer served](../one-format-at-a-time.md), so each key has its own tombstone from the migration on.

**Test.** `EnrolledSampleTest.orderWithItsLinesCommitsAtRepeatableReadAfterTheMigration`, which was an expected failure.
