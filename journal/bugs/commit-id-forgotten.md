# commit-id-forgotten

**Found by** an independent tester (a model).

**How it showed.** After 21,000 swaps in the registry, a commit sent again with its id made a second version.

**Cause.** `Ledger` keeps the last 20,000 outcomes, of commits and registry writes together.

**Fix.** None: the bug is open, and no fix was tried. Keeping the id with its version changes the stored state. Keeping commits longer in the present list changes which commands a root
skips as repeats, so old and new roots could apply one log differently during an upgrade. A request with `replaces`, which the commands always set, fails with `ABORTED` instead.

**Cost.** None.

**Test.** `LedgerTest.aCommitsIdOutlastsWritesToTheRegistry`, expected to fail.
