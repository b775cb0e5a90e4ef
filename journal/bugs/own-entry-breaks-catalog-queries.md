# own-entry-breaks-catalog-queries

**Found by** an independent tester (a model), in the fix for [plain-client-names-and-locks](plain-client-names-and-locks.md).

**How it showed.** Once the policy gave any client tables of its own, other readers could not group `pg_type`, `pg_constraint` and the like by `oid` alone, or ask them for `tableoid` or `xmin`.

**Cause.** A query that leaves those tables out stands in for each such catalog, as one always has for `pg_class`. It has no key and no system columns.

**Fix.** A query with `GROUP BY` or a system column gets the catalog itself, joined to a condition that has no columns. Both are printed as one piece, so a misread query can fail but cannot show a hidden row.
A name that is not plainly an item of `FROM`, as after `ONLY` or in brackets, keeps the stand-in. So do `pg_class` and the others that always had one.

**Not taken.** Adding the other columns to `GROUP BY` needs the query's scopes, and does nothing for system columns.

**Cost.** None for other queries.

**Test.** `PlainTracesTest.aCatalogThatLeavesTablesOutStillHasItsKeyAndSystemColumns`. Eleven of its cases failed without the fix, and three hold the stand-in to its job. Two more are for [a mistake in it](catalog-alias-is-syntax-error.md).
