# console-false-leases

**Found by** an independent tester (a model), in a browser.

**How it showed.** With two nodes killed, the third's row stayed green with 2 leases while services were refused.

**Cause.** A warden's `holders` are the enforcers that are connected to it, and the page called them leases.

**Fix.** A warden that cannot grant shows none, and nothing in its row is green. It costs nothing.

**Test.** `TrueAnswersInFaultsTest.aWardenThatCannotGrantShowsNoLeasesAndNothingGreen`, which fails on the old page.
