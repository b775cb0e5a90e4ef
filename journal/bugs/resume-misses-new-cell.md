# A resume lost the withdrawals in a cell that started late

**Found by** an independent tester (a model). The audit listed her withdrawal, and her data reached ads.

**Cause.** The recovery ran once, over the cells known then.

**Fix.** The ledger marks a recalled cell as unread, and the roots give no lease until they have recovered from it.

**Cost.** Leases wait for two wardens of each cell. Until the cell calls, nothing knows of its withdrawals.

**Test.** `LostCommitsTest`.
