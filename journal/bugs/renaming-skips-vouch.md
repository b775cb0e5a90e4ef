# renaming-skips-vouch

**Found by** an independent tester (a model).

**How it showed.** A column that waited for a vouch was opened by a declared migration that only renamed it.

**Cause.** `Loader` remembered the waiting columns by name, and took a new name for one that its program had filled.

**Fix.** It goes by the table's id and the column's number.

**Cost.** None.

**Test.** `TableIdentityTest.aColumnThatWaitsForAVouchStillDoesAfterADeclaredRenaming`.
