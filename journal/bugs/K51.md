# K51

**Found by** the developers, and listed as known.

**How it showed.** Three changes went without the owner whom they concern: loosening what a declassifier adds, waiving narrowed purposes, and a new
source.

**Cause.** Owners were found by the category that a rule names, and purposes have none.

**Fix.** When a category may go further, the owners of all that declassifiers turn into it are asked too. Narrowed purposes are waived by each owner
of the source's categories.

**Still open.** A first source opens unlabelled data with no approval. The roots cannot know whether a store has such rows, or whose they are. Asking
every owner would also hold up the labelling of an earlier copy, which is a tightening that any admin may make. The diff now lists where the data may
go, and counts the reads that would open.

**Tried.** `Approvals` asked, for each new source, the owners of all restricted categories that it lacks. That closes the hole, and `ApprovalsTest` passed. But
`EarlierCopiesTest` could no longer add a new route without another owner, and the manual promises that new sources need no approval. Labelling an earlier copy
would wait for the same owners, so it was taken out. To keep both, a source must be able to label a store without opening its unlabelled rows.

**Cost.** More approvals. A waiver of purposes for a version that is still unsettled at the upgrade must be given again.

**Test.** `ApprovalsTest.looseningWhatADeclassifierAddsAsksTheOwnerOfWhatItRemoves` and
`CopiesTest.narrowerPurposesAreForEachOwnerOfTheSourceToWaive`. `ReviewTest.aFirstSourceShowsWhereItLetsUnlabelledDataGo` shows what is open.
