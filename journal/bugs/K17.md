# K17: a meter's numbers had no label

It was a limit in the manual.

**Fix.** `MeterAmounts` gives a meter of Micrometer, Dropwizard or `simpleclient` the label of each amount that the application passes to it. Its readers gain that label, as they do a tag's.

**Cost.** An amount takes the zone's whole label, also if it is harmless. A publisher in no zone then leaves the meter out, and a scrape in no zone is refused.

**Open.** Which counter a request adds 1 to, how long it took, and the field behind a Micrometer gauge. Every request with a label counts and times something,
so to label those would close every scrape of every service. The agent sees the same call whether or not a secret chose it.
`MetersTest.constantTagsAndALibrarysMetersHaveNoLabel` holds that allowed flow. It had lost its increment for a while, and has it back.

**Test.** `MetersTest.anAmountKeepsItsLabel` and the one after it. The open part is `OpenBugsTest.aCountOfEventsThatASecretChose`.
