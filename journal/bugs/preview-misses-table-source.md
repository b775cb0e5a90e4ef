# preview-misses-table-source

**Found by** an independent tester (a model).

**How it showed.** A candidate gave `religion` to a table for ads. `policy diff` and the shadow said that nothing would break, and after `apply` every insert was blocked.

**Cause.** A write is checked with the table's own source joined in. The replay joined only the sources of what was read.

**Fix.** It joins the table's too. Counts do not say which columns a write fills, so a column's source shows each write to its table as `may break`.

**Cost.** None.

**Test.** `CopiesTest.aTablesOwnSourceBreaksWritesThatItsPurposesThenForbid`.
The finder's script passes once it also gets the approval that a [first source](K51.md) now needs.
