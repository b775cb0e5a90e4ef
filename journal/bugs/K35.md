# K35

**Found by** the developers, and listed as known.

**How it showed.** `audit flows` showed no gap for an enforcer with no report that ends in the span.

**Cause.** Gaps were worked out from the span's own reports.

**Fix.** The reader also asks for the reports after the span. An enforcer that has one there, began over a minute before the span's end, and has none within it, is a gap.
For those that fell silent before the span, each warden keeps every enforcer's last report in memory (`LastReports`). A reader asks all wardens who is silent, and then what they know of
those, since an enforcer may only have moved to another cell. The console, `policy diff` and `audit flows` all do that.

**What failed.** At first `audit flows` alone looked back, by adding up the whole history. An hour of 1,800 enforcers [took 0.5 s](../audit-flows.md), so a page could not wait for a week.

**Cost.** One more call to each warden, or two if an enforcer is silent. An entry in a warden's memory for each enforcer within retention. The first query after a warden's start reads the sums of all its segments.
Each killed enforcer is a gap in every later span, until its reports are past retention.

**Test.** `AuditCellTest.anEnforcerWhoseCountsForASpanArriveAfterItsEnd` and `anEnforcerThatHasBeenSilentSinceBeforeASpan`. Both were expected to fail before.
