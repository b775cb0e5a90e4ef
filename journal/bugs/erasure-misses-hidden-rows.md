# erasure-misses-hidden-rows

**Found by** an independent tester (a model).

**How it showed.** `consent erase` exited 0 and left her row in a table with a tenant policy.

**Cause.** As in dump-omits-rows, the owner saw only what that policy showed.

**Fix.** An erasure's transactions see every row: `pmesh.unveil` lifts the forcing until they end, where it would hide any.

**Cost.** A table on whose owner the user has forced policies is locked during each of those transactions.

**Test.** `ErasureTest.rowSecurityHidesNoneOfHerRows`.
