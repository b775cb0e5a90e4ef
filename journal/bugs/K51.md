# K51

**Found by** the developers, and listed as known.

**How it showed.** Three changes went without the owner whom they concern: loosening what a declassifier adds, waiving narrowed purposes, and a new
source, by which an admin alone could have a table's unlabelled rows read as public.

**Cause.** Owners were found by the category that a rule names. Purposes have none, and nor has unlabelled data.

**Fix.** When a category may go further, the owners of all that declassifiers turn into it are asked too. Narrowed purposes are waived by each owner
of the source's categories. When a name first has both a source and an entry among the destinations, the owner of each restricted category that the source lacks is asked.
Either may come first, or the source could be given while the name still passed for a route.

**Tried.** Asking for every new source also held up each new route and column. A route stores nothing, and a program can put the same data on a route that exists, so that was taken out.

**Not taken.** Asking only if the source's label may go somewhere that the category may not: a later loosening would then get round the owner. Sparing stores that are listed
as earlier copies: after any gap that is every store. A source that labels and does not open: enforcers of the last release would open.

**Cost.** More approvals. Labelling an earlier copy that has no source yet waits for the other owners. To put the tightening in force before that, its owner waives the copy.
A waiver of purposes for a version that is still unsettled at the upgrade must be given again.

**Test.** `ApprovalsTest.looseningWhatADeclassifierAddsAsksTheOwnerOfWhatItRemoves`, `CopiesTest.narrowerPurposesAreForEachOwnerOfTheSourceToWaive`, and in `ReviewTest`
`aFirstSourceShowsWhereItLetsUnlabelledDataGo`, which was expected to fail, and the two after it.

## The second fix

A source also applies to a table that once had its name, and `a.b` may be a table in a schema or a column of `a`. The policy is the same in each case, and only the database can tell.
So every first source now needs the owners of what it lacks, as in the attempt above. A new route or column waits for them, even where it only tightens.
`ReviewTest.aFirstSourceUnderANameThatItsTableHadBefore` was expected to fail before. The test that routes and columns ask nobody now asks the opposite.
