# K35 (open for the console and `policy diff`)

**Found by** the developers, and listed as known.

**How it showed.** `audit flows` showed no gap for an enforcer with no report that ends in the span.

**Cause.** Gaps were worked out from the span's own reports.

**Fix.** The reader also asks for the reports after the span. An enforcer that has one there, began over a minute before the span's end, and has none within it, is a gap.
`audit flows` asks for those before the span too, and shows each enforcer that did not stop in order and has been silent since.

**Cost.** `audit flows` adds up the whole history, mostly from the files' sums. That was not measured anew: an hour of 1,800 enforcers [took 0.5 s](../audit-flows.md), so a week might take 90 s.
Each killed enforcer is a gap in every later span, until its reports are past retention.

**Still open.** The console and the replay of `policy diff` do not look back, as a page cannot wait that long. A fix needs wardens to keep,
on disk, a running list of the enforcers that have not stopped, and to reconcile it between cells.

**Test.** `AuditCellTest.anEnforcerWhoseCountsForASpanArriveAfterItsEnd`, which was expected to fail before. `anEnforcerThatHasBeenSilentSinceBeforeASpan` passes with
the look back, and is expected to fail without it.
