# K35

**Found by** the developers, and listed as known.

**How it showed.** `audit flows` shows no gap for an enforcer with no report that ends in the span.

**Cause.** Gaps are worked out from the span's own reports.

**Not taken.** Reading all earlier reports would make each enforcer that was ever killed a gap in every later span, and a margin around the span
misses longer outages. The answer needs a record of who held a lease when, which wardens do not keep. Neither was built, and the bug is open.

**Test.** `AuditCellTest.anEnforcerWhoseCountsForASpanArriveAfterItsEnd`, which is expected to fail.
