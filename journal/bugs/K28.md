# K28

**Found by** the developers, and listed as known.

**How it showed.** `profiles.faith`, meant for the column `religion`, labelled nothing, and `doctor` passed.

**Cause.** It reported only near misses, so that a source could be listed before its column exists.

**Fix.** It reports any source for a column that its table lacks and never had under a rename. No source can be taken back, so the report ends when
the column exists or each column of the table has a source.

**Still open.** A wholly wrong table name cannot be told from a route, or from a table of another database.

**Cost.** `doctor` fails between listing a column and adding it. After a listed column is dropped, the table's other columns must be listed.

**Test.** `MisspeltSourcesTest.aWhollyWrongColumnIsAProblemUntilItExistsOrEveryColumnIsListed`. It replaces an assertion that such a source is no
problem.
`aWhollyWrongTable` shows what is open.

## Given up

A source has a name and no kind. `profile` may be a misspelt table, a route that no request has used yet, or a table still to be made, and the policy and the schemas are the same in each case.
Reporting all such names would fail `doctor` for every route.
