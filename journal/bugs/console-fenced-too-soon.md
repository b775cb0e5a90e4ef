# console-fenced-too-soon

**Found by** an independent tester (a model).

**How it showed.** While a withdrawal waited for a frozen node, `pmesh status` and the console said "fenced".

**Cause.** The status turned editions into versions, and a withdrawal raises only the edition.

**Fix.** The root notes the edition before its survey, and says so if that is not fenced within a second. `status` then exits 1.

**Not taken.** Comparing with the newest edition. At 100 withdrawals a second, one is always on its way.

**Cost.** A status takes a second longer while such a fence waits.

**Test.** `ConsentPlaneTest` and `ConsentAnswersTest.aWithdrawalShowsAsNotFencedWhileHerTransferIsInFlight`.
