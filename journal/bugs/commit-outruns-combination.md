# commit-outruns-combination

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed.** A commit waited for a lock to raise a table's floor. Meanwhile a rule that forbids two categories together was acknowledged. The commit then stored a row with both.

**Cause.** Rows' whole labels were checked before that wait. Only the writer's own label was checked after it and kept in flight, so even a commit that did not wait could follow the acknowledgement.

**Fix.** The rows' whole labels are kept in flight too, and checked after the last wait.

**Left.** A row whose label the service may not hold: see [blind-upsert-outruns-fence](blind-upsert-outruns-fence.md).

**Cost.** A commit to a table with purposes counts one more flow for each row label that differs from the writer's.

**Test.** `CombinationsTest.commitIsCheckedAgainstARuleThatCameWhileItWaitedToRaiseAFloor` and `commitInFlightHoldsUpARuleThatForbidsItsRow`. Both failed without the fix.
