# A copy of a column that a function had filled was open

**Found by** a developer (a model) who read the code. A test then showed it.

**How it showed.** A migration filled a column with a function that reads a faith, so guards refused the column. A superuser copied it to its namesake in another table, and ads read that.

**Cause.** `pmesh.borrow_sources` lent a column's sources, but not its `filled_by` notes.

**Fix.** It lends both.

**Cost.** The copy is refused for as long as the original would be. Copies that were made before have no note.

**Test.** `FilledColumnsTest.anOperatorsCopyOfAColumnIsRefusedLikeTheColumn` failed without the fix.
