# Rows that were copied in from elsewhere were scanned as public (partly mended)

Found by an independent tester (a model).

**How it showed.** After `pg_restore --data-only` into another shard, ads was blocked from a row by key, and got it in a scan.

**Cause.** A scan takes the table's high-water label, which nothing raised.

**Fix.** An insert past the guard raises it to the labels that the table's rows have.

**Left.** Such a dump has no comment, so what joined every read in the other database stays behind. And the control plane does not learn the label, so a backup from before the load would not get it.

**Cost.** Each such statement scans the table, except on a `Loader`'s connection. That makes a dump with `--inserts` slow.

**Test.** `RestoredTablesTest.rowsFromElsewhereRaiseTheLabelOfScans`. It was not run without the fix. `rowsFromElsewhereKeepTheLabelOfTheirWholeTable` shows what is open.
