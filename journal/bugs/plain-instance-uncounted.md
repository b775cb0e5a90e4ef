# plain-instance-uncounted, blocked-listed-as-allowed

**Found by** an independent tester (a model).

**How they showed.** A service's plain instance got religion, and no report had it. A plain client under a carrier's entry was blocked, and the report said that it was allowed.

**Cause.** The enforcer dropped flows to any name of kind `service`, though a plain receiver counts nothing. And `HandOver` blocked a carrier after the gate had counted it as allowed.

**Fix.** A hand-over goes to `Target.asExit()`, so the gate's one check gives the final verdict, with the label in its record, and its count is never dropped.
The JDBC guard no longer counts a flow to the reader for whom it asks, since that is counted when it is sent.

**Cost.** A read through the query engine by a sink shows as table to engine to sink, as it does for a service.

**Test.** `OutcomesTest.aHandOverIsCountedOnceByItsFinalVerdictWhateverThePeersKind` in the testkit.
