# table-restore-drops-foreign-key

**Found by** an independent tester (a model).

**How it showed.** The manual's restore of one table failed at its foreign key, which was then gone.

**Cause.** `pg_restore` turns row security off, and the key's check reads a closed table.

**Fix.** The printed command runs as an operator, with `--enable-row-security`.

**Cost.** None.

**Test.** `OldClientsTest.aTableIsRestoredWithItsForeignKey`, which runs the command as printed.
