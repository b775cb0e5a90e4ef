# own-entry-breaks-catalog-queries (open)

**Found by** an independent tester (a model), in the fix for [plain-client-names-and-locks](plain-client-names-and-locks.md).

**How it shows.** Once the policy gives any client tables of its own, other readers cannot group `pg_type`, `pg_constraint` and the like by `oid` alone, or ask them for `tableoid` or `xmin`.

**Cause.** A query that leaves those tables out stands in for each such catalog, as one always has for `pg_class`. It has no key and no system columns.

**No fix was tried.** It would have to put its condition into the caller's own joins, and these queries are not parsed. The earlier fix stays, since it ended a leak. Name each column in `GROUP BY`.

**Test.** `PlainTracesTest.aCatalogThatLeavesTablesOutStillHasItsKey`, expected to fail.
