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

**Sources.** An operator's `INSERT ... SELECT` or `UPDATE ... FROM` also dropped the other table's sources, so a copy of `members.faith` was public. A column now borrows the sources of its namesake in each table that the statement names and has read.
They are kept by name with the column's former names, so they follow the policy, renamings, further copies and dumps.

**Cost.** See [operator-inserts-scan-table](operator-inserts-scan-table.md). A transaction that only used another table before an `INSERT` floors the target too. A borrowed source cannot be corrected: fill a new column through the guard, and drop the old one.
On a listed table, each guard makes one write to the control plane for each new label after each change of the schema.

**Test.** In `RestoredTablesTest`, from `rowsFromElsewhereRaiseTheLabelOfScans` to `aRiseOutlastsARestoreThoughAnOperatorsRowHadTheLabelFirst`. `rowsThatComeThroughAFileKeepTheLabelOfTheirWholeTable` shows what is open.
Of the later cases, `soDoRowsThatAnOperatorUpdatesFromAnotherTable` and `columnsThatAnOperatorCopiesKeepTheirSourcesAlsoInADump` were seen to fail without their fixes. The script of update-past-guard-leaks passes.

## Given up

**Rows from a file.** `INSERT INTO t_notes VALUES (2, '-')` is the same bytes whether the row was dumped from `notes` or is new and rightly labelled. `rowsThatComeThroughAFile...` wants such a statement to close the table, and
`aTableThatIsOnlyLoadedBesideAnotherOrRefersToItStaysOpen` wants it not to, in databases of the same shape. No rule passes both. A superuser's dump runs no code of ours, and a row's label has no room for the keys that its table lacks.
Flooring at the namesakes in all databases would close a shard for what another holds at each seed row, and still miss a table of another name.

**Sources, into a column of another name.** A trigger is not told which columns a statement read. The only sound rule gives every column all sources of each table that was used. That was not built, as the manual's own rebuild of a table would then close
`members.name` for good, which `aTableThatIsRebuiltUnderAnotherName...` forbids. The guard traces such copies exactly.
