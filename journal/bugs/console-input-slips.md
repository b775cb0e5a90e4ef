# console-input-slips

**Found by** an independent tester (a model), in a browser.

**How it showed.** `2027-01-09T14:13` was refused, a future time and a misspelt name gave empty answers, and an error outlived its typo.

**Cause.** Input was either parsed strictly or not checked at all.

**Fix.** The time is taken as UTC, the others get an error or a hint, and typing clears the error.

**Test.** `ConsentAnswersTest` and `ReportTest`. The cleared error has none.
