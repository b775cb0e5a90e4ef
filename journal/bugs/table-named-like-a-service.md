# table-named-like-a-service, sink-table-hides-copies

**Found by** two independent testers (models).

**How it showed.** Survey answers were copied into a table that shares a service's name, or that the policy lists as a sink. The source then gained
`religion`. `apply` found no earlier copy, and ads read the faith from that table.

**Cause.** A policy gives a name one `kind`, nothing enforces it, and the counts and the search both trusted it. The enforcer dropped every allowed flow
to a name of kind `service`, since "the receiver counts", and the search ended at a sink.

**Fix.** The adapter says what it has met: JDBC and Kafka use `Target.asStore()`. Flows to a store are never dropped, and where the policy gives it another kind
the report says that it is a store. `Sightings` turns that, and the names under which enforcers reported, into the kind that the search and the replay
follow. So a guarded service that is listed as a sink no longer ends the search either, which was a lead of the finder's. The list for gaps has these stores too.

Refusing such a table would have been shorter, and would stop running services at an upgrade.

**Cost.** A name that is both counts as a store, so whatever reached the service lists its table too. Writes that 175101c left out of its counts cannot
be recovered; the changelog says what to do about those tables.

**Tests.** `EarlierCopiesTest.copyIsFoundWhateverKindThePolicyGivesItsStoreOrTheServiceBeforeIt` and `FlowCountsTest.writeToATableNamedLikeAServiceIsCounted`.
