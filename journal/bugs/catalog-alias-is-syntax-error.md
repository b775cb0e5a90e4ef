# catalog-alias-is-syntax-error

**Found by** an independent tester (a model), in the fix for [own-entry-breaks-catalog-queries](own-entry-breaks-catalog-queries.md).

**How it showed.** `FROM pg_type AS pg_type ... GROUP BY` gave 42601.

**Cause.** The alias had been printed with the catalog, and was then taken for a catalog itself.

**Fix.** Reading goes on after the alias. It costs nothing.

**Test.** Two cases of `PlainTracesTest.aCatalogThatLeavesTablesOutStillHasItsKeyAndSystemColumns`.
