# link-leads-to-other-sink

**Found by** an independent tester (a model).

**How it showed.** A faith was written through a listed name whose folder was a symbolic link into a place for ads.

**Cause.** A file's sink went only by the name that the code gave.

**Fix.** If the real path has another entry, that is checked too. One with no entry is not, as a listed folder is often a link to some disk.

**Cost.** Each labelled file resolves its path once. A tightening waits for a write in flight only under the name that the code gave.

**Test.** `ReadBackTest.aListedNameDoesNotLeadIntoAPlaceForLess`.
