# Two wardens of an excused cell stopped all leases

**Found by** an independent tester (a model), with [resume-needs-third-warden](resume-needs-third-warden.md).

**How it showed.** As soon as they called, nobody got a lease until the third was back.

**Cause.** The roots took the cell for returned and waited to read it, which two restarted wardens do not allow.

**Fix.** The roots no longer wait for a reading that cannot be had. [Its first form](returned-pair-never-read.md) then missed the pair's withdrawals.

**Cost.** None on a request's path.

**Test.** `HalfCellTest`. The finder's script failed without the fix, and the test was not run without it.
