# copy-counted-thrice

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** One `INSERT ... SELECT` was three flows from its source to the service in `pmesh audit flows`. `CREATE TABLE AS` was two.

**Cause.** Each check of a result counted it, and a copy checks its inputs before and after it runs.

**Fix.** A result is counted when it is delivered, once for each version of the policy.

**Not reproduced.** By the code, a copy whose input's label rises while it runs would count twice. One that was held before its statement while that label rose counted once (`alsoIfThatSourcesLabelRisesMeanwhile`). Other moments were not tried.

**Test.** `FlowCountsTest.copyCountsAsOneReadOfItsSource`. Both cases failed without the fix.
