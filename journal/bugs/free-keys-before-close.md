# Free keys lost their label until guards of format 1 were shut out

**Found by** the developer (a model) who fixed [free-key-taken-meanwhile](free-key-taken-meanwhile.md) and [rollback-drops-free-keys](rollback-drops-free-keys.md).

**How it showed.** Both leaks remained for keys that the insert does not list, in a database that was migrated from format 1, until `pmesh sql close`.

**Cause.** Their fix commits a tombstone before the insert. While format 1 is served, a slot has one tombstone, which the inserting transaction may have locked. So nothing was committed ahead.

**Fix.** It now always is. Guards of format 1 never look up the slot that stands for all free keys, so that may hold several, and the guard files its own there.
For a first value it raises the slot's one tombstone. If that is locked and the transaction has written to the table, it labels all free keys instead.

**Wrong guess.** That only closing could end the leak. That holds only for the statements of format 1's own guards, which label no free keys and whose lookups do not read that slot. Their inserts do take the labels in.

**Cost**, until the database is closed. A transaction that deletes under a first value and then copies rows there labels all of the table's free keys, for good, after a wait of 250 ms.
One above `READ COMMITTED` fails with 40001 once for each insert that raises a slot's tombstone, which its snapshot lacks. Labelling all free keys would spare most of that, but lasts.
With a new first value at each try it never commits: see [format-1-orders-never-commit](format-1-orders-never-commit.md).
A wait for another's lock on that tombstone ends after 10 s.

**Test.** Both cases of `EnrolledSampleTest.aKeyThatAnInsertLeavesFreeBeforeItIsClosedHasTheLabel`, the former expected failure, and `freeKeysUnderAFirstValueHaveTheLabelBesideGuardsOfFormatOne`.
