# open-table-restore-weakens

**Found by** an independent tester (a model).

**How it showed.** A row that was raised, deleted and restored in an open table came back under its first label.

**Cause.** Nothing recorded what an open table lost.

**Fix.** Its deletes leave tombstones. One with no key is read under its high-water label once labelled rows return.

**Cost.** Such a table stays under that label until corrected.

**Test.** `DepartingRowsTest.aRowThatIsRestoredIntoAnOpenTableHasItsLastLabel`.
