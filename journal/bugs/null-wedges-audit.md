# One null origin stopped an enforcer's audit for good

**Found by** an independent tester (a model). After `Zone.join(label, null)` and a block, that call and every later block hung.

**Cause.** Encoding threw on a scheduled task whose failure nobody read, and `EventQueue.pumping` stayed true. The 5 s limit began only
in `Delivery`, so nobody timed out.

**Fix.** A record takes a null text as empty. Throwing from `join` was the other choice, but a caller that catches the exception would hold
the data without its label. Whatever else cannot be encoded or sent now fails only its own waiters. The same mistake was in `Delivery`'s
timer and in `TallyQueue`, which now reports flows that it cannot encode as uncounted.

**Cost.** None.

**Tests.** In `AuditWriterTest`: `nullTextsCostNoRecord`, `anEventThatCannotBeEncodedFailsAlone`,
`aFailureToFindTheCellsRefusesThoseWaitingAndNoLaterRecord` and `flowsThatCannotBeEncodedAreReportedAsUncounted`.
