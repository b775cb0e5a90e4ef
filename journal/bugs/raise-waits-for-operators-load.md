# raise-waits-for-operators-load

**Open,** rank 3. **Found by** an independent tester (a model).

**How it showed.** While an operator's insert into a table was uncommitted, a service's insert of another key that raised the table's high-water label waited 10 s and failed with 57014.
Writes that raised nothing went on. After the load, the same insert took 25 ms.

**Cause.** The operator's trigger updates the table's row in `pmesh.tables`, as `pmesh.take_back` does for any table with tombstones. The raise must update that row too.

**Way out.** Commit loads in short transactions, and repeat the write.

**Why it is open.** No fix was tried. Skipping updates that change nothing would help only some loads, as others must raise the table's floor in their own transaction. A full fix needs those labels in separate rows,
which changes the stored format.

**Test.** `OpenWaitsTest.insertThatRaisesItsTablesLabelDoesNotWaitForAnOperatorsLoad`, expected to fail.
