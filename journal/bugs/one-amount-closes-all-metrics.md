# one-amount-closes-all-metrics, prometheus-1-amounts-unlabelled

**Found by** an independent tester (a model), on the fix for [K17](K17.md).

**How they showed.** After one `increment(20)` in a request with religion, all of Actuator's metrics pages gave 403 to a caller that may not have religion. And a gauge of Prometheus's current client gave its value to ads.

**Cause.** Listing a registry raised the zone by every meter's amounts, though it reads none. The advice knew only Prometheus's older client.

**Fix.** A zone gains an amount's label only when it reads that meter's numbers. The current client's data points have the advice too.

**Cost.** A whole Prometheus scrape does read the amount, so it is still blocked for such a caller. That is an upgrade step in the changelog.

**Test.** `MetersTest.anAmountKeepsItsLabel`, where the listing used to be expected to raise, and `anAmountKeepsItsLabelInPrometheussCurrentClient`. That failed without the fix. The finder's script was not run again.

## The whole scrape

**Fix.** `MeshFilter` tells the zone who gets the reply. A scrape leaves out the meters whose amounts that caller may not have, and in no zone all labelled amounts. A gauge's function that reads such a meter still raises the scrape.

**Not taken.** Leaving out every labelled amount. Nearly all requests have some label, so a scraper that may have it would lose those meters.

**Cost.** The meter is missing from the scrape with no error, as it is for a publisher, and so are the others of its name.

**Test.** `MetersTest.aScrapeLeavesOutTheAmountsThatItsCallerMayNotHave`. `anAmountKeepsItsLabel` expected a refusal in no zone, and now expects the scrape without those meters.
