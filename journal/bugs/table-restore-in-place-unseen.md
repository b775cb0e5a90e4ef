# table-restore-in-place-unseen

**Found by** an independent tester (a model).

**How it showed.** A view kept `pg_restore --clean` from dropping a table. It dropped the triggers, loaded the table as it stood, and made them again. Ads read a faith from another shard as public, and an erased member was back.

**Cause.** Only a new table, a trigger that fired or one that was disabled counted as a restore.

**Fix.** `pmesh.tables.watcher` has the id of each table's trigger. A table that has lost it counts as dropped, so guards refuse it and enrolment treats it as any other restored table.

**Cost.** Dropping `pmesh_bypass` by hand now puts the table under its high-water label.

**Test.** `OldClientsTest.aTableThatIsRestoredWhereItStandsCountsAsRestored`.
