# wrong-subject-fails-open

**Found by** an independent tester (a model).

**How it showed.** `subjects` named a column that the table lacked, and ads read withdrawn members' rows.

**Cause.** Such a table counted as unlisted, and rows with no category as nobody's.

**Fix.** It has unknown members. So has a listed view over a table that is not listed.

**Cost.** Readers that need consent are blocked until the entry is corrected. `apply` does not notice the slip.

**Test.** `ManyMembersRowsTest.aTableWhoseEntryGivesNoMembersColumnHasUnknownMembers`.
