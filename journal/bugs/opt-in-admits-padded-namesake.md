# opt-in-admits-padded-namesake

**Found by** an independent tester (a model).

**How it showed.** A result that was open across a change to `opt_in` gave ads the row of `007` on the grant of `7`.

**Cause.** Under `opt_out`, each row named its member by the plain number.

**Fix.** A row names its member's own key. Only the server's filter uses the plain number.

**Cost.** One more pattern to match for each row of a text column.

**Test.** `ManyMembersRowsTest.anOpenResultTellsAPaddedIdFromItsNumberOnceGrantsCount`.
