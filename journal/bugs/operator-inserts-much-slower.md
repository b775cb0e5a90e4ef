# operator-inserts-much-slower

**Found by** an independent tester (a model), in the fix for [indirect-copy-drops-sources](indirect-copy-drops-sources.md).

**How it showed.** An operator's 3,000 single-row inserts with a foreign key took 9 s, against 2 s before.

**Cause.** The key's check locks an enrolled table, so each statement looked for columns whose sources it might have copied. The server planned that large query anew each time.

**Fix.** `pmesh.borrow_sources` returns before it if the statement names no function of the user's, and has no `FROM`, `TABLE` or `USING`. No table could lend a source then, so no label changes.
In one run on a busy machine, 1,500 such inserts went from 2.9 s to 1.2 s. A database gets the new function from `pmesh sql enrol`.

**Cost.** None. A statement with one of those words, if only in a string, or in the same message as one, still makes the search.

**Test.** `RestoredTablesTest.theCheckOfAForeignKeyStartsNoSearchForCopiedColumns`, which counts plans.
