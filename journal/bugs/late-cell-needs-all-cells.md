# late-cell-needs-all-cells (open)

**Found by** the developers (models), by reading, and shown on real processes.

**How it shows.** After a resume without the audit, an excused cell returns while another cell is down. If the policy has consent, nobody gets a lease until that one is back, or an admin resumes without the audit again. `pmesh status` says so.

**Cause.** The late cell may hold withdrawals, so leases wait until it is read. Its choices are sifted with those of all cells, since each may have been reversed by a record in another.

**Not taken.** Reading without the silent cell would uphold withdrawals that members have since lifted there, for good and with no word to anybody. Giving leases meanwhile would deliver against the late cell's withdrawals.
Excusing the silent cell by itself would take the admin's decision.

**Test.** `SilentCellsTest.anExcusedCellThatReturnsWhileAnotherIsDownHoldsUpNoLease` is expected to fail. It also checks the second resume.
