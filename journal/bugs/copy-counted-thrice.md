# copy-counted-thrice

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** One `INSERT ... SELECT` was three flows from its source to the service in `pmesh audit flows`. `CREATE TABLE AS` was two.

**Cause.** Each check of a result counted it, and a copy checks its inputs before and after it runs.

**Fix.** A result is counted when it is delivered, once for each version of the policy.

**Second fix.** A copy whose input's label rose while it ran still counted two reads. A first try did not show that, since in auto-commit mode the copy is run again. In a transaction it catches up with the label, and that delivered its result a second time.
It now delivers one result. The flow into its table is counted under each of the two labels, as the audit must have the higher. `alsoIfThatSourcesLabelRisesMeanwhile` failed without this fix.

**Test.** `FlowCountsTest.copyCountsAsOneReadOfItsSource`. Both cases failed without the fix.
