# jdbc-copy-meets-tombstone

**Found by** an independent tester (a model).

**How it showed.** `INSERT ... SELECT` stored a row whose label, joined with its key's tombstone, the table may not hold. It could then be neither read nor deleted.

**Cause.** The statement gave back only a count, and no probe reads the table of a plain insert.

**Fix.** It also gives back the distinct labels of its rows, and each is checked.

**Cost.** One aggregate over the written rows.

**Test.** `CombinationsTest.copyIsCheckedWithTheTombstoneOfEachRow`, which failed without the fix.
