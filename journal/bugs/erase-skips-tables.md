# erase-skips-tables

**Found by** an independent tester (a model).

**How it showed.** `consent erase` exited 0 and skipped a renamed table and one that was not enrolled. The renamed one also stopped obeying withdrawals.

**Cause.** `subjects` was looked up under the present name, and only for enrolled tables.

**Fix.** `Table.subject` goes by every name and database that the table and its column have had. `ListedTables` walks PostgreSQL's catalog, and the erasure fails for each listed table that it cannot search. The command also fails for each known database with such a table that it was not given.

**Cost.** One command must name all those databases. One that is gone for good needs `none` under `subjects`.

**Test.** `ErasureTest`.
