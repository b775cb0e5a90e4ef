# observer-loses-rows

**Found by** an independent tester (a model).

**How it showed.** A service that only observed counted no rows under `opt_in`, and nothing was recorded.

**Cause.** Rows were left out for all readers, whether or not they observed.

**Fix.** Only readers that enforce leave rows out. An observer gets all, and the flow is recorded as observed.

**Cost.** Once anybody would be left out, an observer's totals have unknown members and are recorded, even if they are over other members.

**Test.** `ManyMembersRowsTest.aServiceThatOnlyObservesLosesNoRowAndIsRecorded`.
