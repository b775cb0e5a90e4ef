# erase-leaves-trigger-rows

**Found by** an independent tester (a model).

**How it showed.** `consent erase` exited 0, though one trigger had copied her row to a history and another had only marked her note as deleted.

**Cause.** It counted, deleted once, and reported the count.

**Fix.** It counts again after each delete, and goes on for up to ten rounds. It reports the rows that went, and fails with the name of each table that still has some. It does not switch triggers off, as one may stand for a legal hold.

**Cost.** One more count in each listed table.

**Test.** `ErasureTest.theCopiesThatItsOwnTriggersMakeGoToo` and `aTableThatKeepsHerRowsIsNamedAndStopsNoOther`.
