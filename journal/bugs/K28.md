# K28

**Found by** the developers, and listed as known.

**How it showed.** `profiles.faith`, meant for the column `religion`, labelled nothing, and `doctor` passed.

**Cause.** It reported only near misses, so that a source could be listed before its column exists.

**First fix.** `doctor` reported any source for a column that its table lacked. A wholly wrong table name could not be told from a route, and nothing made anybody run `doctor`.

**Second fix.** `apply` and enrolment [reject such a source](../source-names.md).

**Cost.** A source that is listed before its column exists needs `absent: true`.

**Test.** `StraySourcesTest`, `SourceSlipsTest`, and `SourceNamesTest`, which was seen to fail without the roots' check. `MisspeltSourcesTest.aWhollyWrongTableIsOne` was expected to fail before.
