# A standby that was promoted by hand outranked acknowledged commits

Suspected by an independent tester (a model), and then shown by the test.

**How it showed.** After `pg_promote` on a standby and a restart of all three, that copy won, and a row that the other two had acknowledged was lost.

**Cause.** A log was ranked by term and length alone, and its forked timeline passed for the term's own. A server that follows its primary into a new term while its keeper is frozen has such a timeline too; that was only read.

**Fix.** The ledger lists the timelines that its terms account for. A log counts up to where it leaves them, and such a copy is not whole. A keeper ends a server that it did not promote, and guards refuse one.

**Not taken.** Treating the folder as a backup would lose a commit that only it and a dead primary have.

**Cost.** One more query in each step of a standby's keeper, and one more write of the ledger at a promotion.

**Test.** `StrangeCopiesTest.standbyThatWasPromotedByHandDoesNotOutrankTheCommitsThatItMissed`, and `ThreeCopiesTest.aStandbyThatWasPromotedByHandTakesNothingOver`. Both failed without the fix. The keeper's ending of the server has none.
