# console-stale-views

**Found by** an independent tester (a model), in a browser.

**How it showed.** A member's card still allowed ads after `opt_in`, under a header with the new version. Observed was the same, and Flows kept its counts for 12 s after two nodes died.

**Cause.** No view said when its answer was from, and two were drawn only on request.

**Fix.** All three give their time. Consent and Observed ask again at each new version.

**Test.** `ConsentAnswersTest` and `OldCountsTest`.
