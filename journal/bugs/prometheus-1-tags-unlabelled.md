# prometheus-1-tags-unlabelled

**Found by** an independent tester (a model).

**How it showed.** `labelValues(faith)` of Prometheus's current client left a tag with no label.

**Cause.** Only the older client's tags had advice.

**Fix.** The metric, an `Info` too, gets the label. Its readers gain that, and a scrape leaves it out as for an [amount](one-amount-closes-all-metrics.md).

**Test.** `MetersTest.aComputedTagKeepsItsLabelInPrometheussCurrentClient`.

**Left.** A registry's common tag that a request sets is a field of a library's object: [K11](K11.md).
