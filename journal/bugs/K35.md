# K35 (open while the silence lasts)

**Found by** the developers, and listed as known.

**How it showed.** `audit flows` showed no gap for an enforcer with no report that ends in the span.

**Cause.** Gaps were worked out from the span's own reports.

**Fix.** The reader also asks for the reports after the span. An enforcer that has one there, began over a minute before the span's end, and has none within it, is a gap.

**Still open.** An enforcer that fell silent before the span and has not reported since. Reading all earlier reports would make each enforcer that was ever killed a gap
in every later span. Telling the dead from the silent needs a record of who held a lease when, which wardens do not keep.

**Cost.** A query about the past also adds up all that came after it, mostly from the files' sums. Not measured.

**Test.** `AuditCellTest.anEnforcerWhoseCountsForASpanArriveAfterItsEnd`, which was expected to fail before. `anEnforcerThatHasBeenSilentSinceBeforeASpan` still is.

**Weighed, not built.** Reading all earlier reports. `FlowSpeed` takes up to 3.3 s for an hour of 1,800 enforcers, so a few weeks of history would cost each query half an hour. A fix needs wardens to keep,
on disk, a running list of the enforcers that have not stopped, and to reconcile it between cells.
