# raise-waits-for-operators-load

**Found by** an independent tester (a model).

**How it showed.** While an operator's insert into a table was uncommitted, a service's insert of another key that raised the table's high-water label waited 10 s and failed with 57014.
Writes that raised nothing went on. After the load, the same insert took 25 ms.

**Cause.** The operator's trigger updates the table's row in `pmesh.tables`, as `pmesh.take_back` does for any table with tombstones. The raise must update that row too.

**Fix.** A deferred trigger does that at the load's commit. No guard can see the rows before then.

**Not taken.** Skipping updates that change nothing helps only some loads. Labels in rows of their own would change the stored format.

**Cost.** The warning about earlier rows comes at the commit. A load above `READ COMMITTED` fails there if a guard has raised that table meanwhile.

**Left.** A load that brings a label which it did not declare, or that truncates, still holds the row from then on.

**Test.** `HeldLabelsTest.insertThatRaisesItsTablesLabelDoesNotWaitForAnOperatorsLoad`, which was an expected failure. `OpenFaultsTest.raiseDoesNotWaitForALoadThatBringsAnUndeclaredLabel` is one.
