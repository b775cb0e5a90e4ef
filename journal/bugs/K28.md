# K28

**Found by** the developers, and listed as known.

**How it showed.** `profiles.faith`, meant for the column `religion`, labelled nothing, and `doctor` passed.

**Cause.** It reported only near misses, so that a source could be listed before its column exists.

**First fix.** `doctor` reported any source for a column that its table lacked. A wholly wrong table name could not be told from a route, and nothing made anybody run `doctor`.

**Second fix.** `apply` and enrolment [reject such a source](../source-names.md).

**Cost.** A source that is listed before its column exists needs `absent: true`.

**Test.** `StraySourcesTest`, `SourceSlipsTest`, and `SourceNamesTest`, which was seen to fail without the roots' check. `MisspeltSourcesTest.aWhollyWrongTableIsOne` was expected to fail before.

**Third fix.** A wholly wrong bare name still passed for a route. Now nothing does: `apply` rejects a source of no known kind, and a route says `route:`. `doctor` finds one of a known kind that the first policy had.
`SourceNamesTest.aWhollyWrongNameDoesNotPassForARoute` failed before.

**What is left.** `pmesh up --policy` takes such a name in a cluster's first policy for a route, and says so. Policies of 0.2.0 have `edit-faith: [religion]` beside tables with no source, and until a service enters it,
nothing tells that route from a wrong name of such a table. Refusing the one refuses the other.
