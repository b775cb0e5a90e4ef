# K17: a meter's numbers had no label

It was a limit in the manual.

**Fix.** `MeterAmounts` gives a meter of Micrometer, Dropwizard or `simpleclient` the label of each amount that the application passes to it. Its readers gain that label, as they do a tag's.

**Cost.** An amount takes the zone's whole label, also if it is harmless. A publisher in no zone then leaves the meter out, and so does a [scrape](one-amount-closes-all-metrics.md) whose caller may not have it.

## Given up at first

Which counter a request adds 1 to, how long it took, and the field behind a Micrometer gauge. Every request with a label counts and times something,
and `if (believer) views.increment()` makes the same call, in a zone with the same label, as `views.increment()`.
So either both have the label or neither has. If both, a scraper that may not have religion loses the count and the latency of every request that reads a profile, and a publisher loses all.
A gauge's field is written with no call at all: see [K55](K11.md).
`MetersTest.constantTagsAndALibrarysMetersHaveNoLabel` holds that allowed flow. It had lost its increment for a while, and has it back.

**Test.** `MetersTest.anAmountKeepsItsLabel` and the one after it. The open part is `OpenBugsTest.aCountOfEventsThatASecretChose`.

## Fixed

Under the [barriers](../heap-barriers.md) a count or a time by woven code has its label, and a gauge that of what it reads. A framework's own counts and timers still have none, and `heap_exempt` frees a class that counts harmless things. The tests are `MetersTest.aCountATimeAndTheFieldBehindAGaugeKeepTheirLabels` and `anExemptClassCountsAndTimesWithNoLabel`.
