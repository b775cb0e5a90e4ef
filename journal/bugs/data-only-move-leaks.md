# Rows that were copied in from elsewhere were scanned as public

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

**Sources.** An operator's `INSERT ... SELECT` or `UPDATE ... FROM` also dropped the other table's sources, so a copy of `members.faith` was public. A column now borrows the sources of its namesake in each table that the statement names and has read.
They are kept by name with the column's former names, so they follow the policy, renamings, further copies and dumps.

**Cost.** See [operator-inserts-scan-table](operator-inserts-scan-table.md). A transaction that only used another table before an `INSERT` floors the target too. A borrowed source cannot be corrected: fill a new column through the guard, and drop the old one.
On a listed table, each guard makes one write to the control plane for each new label after each change of the schema.

**Test.** In `RestoredTablesTest`, from `rowsFromElsewhereRaiseTheLabelOfScans` to `aRiseOutlastsARestoreThoughAnOperatorsRowHadTheLabelFirst`. `rowsThatComeThroughAFileKeepTheLabelOfTheirWholeTable` showed what was open.
Of the later cases, `soDoRowsThatAnOperatorUpdatesFromAnotherTable` and `columnsThatAnOperatorCopiesKeepTheirSourcesAlsoInADump` were seen to fail without their fixes. The script of update-past-guard-leaks passes.

## The guesses are gone

Two cases had no fix of that kind. `INSERT INTO t_notes VALUES (2, '-')` is the same bytes whether the row was dumped from `notes` or is new. And a trigger is not told which columns a statement read.
So such a write now needs a [declared label](../declared-writes.md). The inferences from locks and names were deleted, with the tests above that held them. Sources that were borrowed earlier still apply.

**Test.** `DeclaredWritesTest`, whose refusals fail at 87e1fe6a, and `DatabaseCommandsTest` with psql on a cluster.
