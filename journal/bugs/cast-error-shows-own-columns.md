# cast-error-shows-own-columns (partly open)

**Found by** an independent tester (a model).

**How it showed.** An analyst's `SELECT ... FROM information_schema.columns WHERE column_name::int > 2000` failed, and the error quoted a column of another client's own table.

**Cause.** The server may try the caller's conditions on a catalog's row before the one that leaves it out.

**Fix.** For a reader from whom tables are hidden, a query about the schema that fails on a value (class 22) gets a fixed text.

**Not taken.** `OFFSET 0` would put the hiding condition first, but keep the caller's from every index. Each driver's look-up of one table would then read all 25,000. That was not measured.

**Still open,** as a part of [plain-client-names-and-locks](plain-client-names-and-locks.md). Whether the query fails still confirms a guess, and an error of another class, as from a cast to `regclass`, can quote a name.

**Test.** `PlainTracesTest.aCastThatFailsQuotesNoHiddenName`.
