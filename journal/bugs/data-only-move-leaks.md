# Rows that were copied in from elsewhere were scanned as public (partly mended)

Found by an independent tester (a model).

**How it showed.** After `pg_restore --data-only` into another shard, ads was blocked from a row by key, and got it in a scan.

**Cause.** A scan takes the table's high-water label, which nothing raised.

**Fix.** An insert past the guard raises it to the labels that the table's rows have. The developers (models) then found four more of the kind:

| How it showed | Fix |
| --- | --- |
| An operator's `INSERT ... SELECT` lost what deletes had left on the other table | The trigger finds the tables that the transaction has locked, and floors the target at their floors and tombstones |
| So did an operator's `UPDATE ... FROM` | The same trigger fires for updates. A table that the transaction has only written counts if the statement may have a `RETURNING`, so that a migration's updates do not floor each other |
| An operator's `UPDATE` of `pmesh_label` was scanned as public. A tester found it too, as update-past-guard-leaks. | The trigger fires for that too |
| After a load had raised the high-water label, guards wrote under it without telling the control plane. An earlier backup then served those rows as public. | Such a table is listed in `pmesh.brought`, and guards announce every label that they write there |

**Left.** Rows that come through a file, with no definition, say nothing of the table that they are from. They are the same bytes as new rows that an operator labelled rightly. Flooring at the namesakes in all databases
would close a shard for what another holds at each seed row, and still miss a table of another name. Sources of the policy do not follow an operator's copy either.

**Cost.** See [operator-inserts-scan-table](operator-inserts-scan-table.md). A transaction that only used another table before an `INSERT` floors the target too.
On a listed table, each guard makes one write to the control plane for each new label after each change of the schema.

**Test.** In `RestoredTablesTest`, from `rowsFromElsewhereRaiseTheLabelOfScans` to `aRiseOutlastsARestoreThoughAnOperatorsRowHadTheLabelFirst`. `rowsThatComeThroughAFileKeepTheLabelOfTheirWholeTable` shows what is open.
Those of the three later cases were not run without their fixes. The script of update-past-guard-leaks passes.
