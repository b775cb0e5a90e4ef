# The console showed old counts as the last minute's

**Found by** an independent tester (a model).

**How it showed.** With most control nodes gone, Flows kept its last counts under "Last minute" for as long as the outage lasted.

**Cause.** A failed refresh showed its error and left the page as it was.

**Fix.** The counts go when a refresh fails, or has had no answer for 10 s.

**Test.** `OldCountsTest`.
