# commit-id-forgotten

**Found by** an independent tester (a model).

**How it showed.** After 21,000 swaps in the registry, a commit sent again with its id made a second version.

**Cause.** `Ledger` keeps the last 20,000 outcomes, of commits and registry writes together.

**Fix.** A commit must have `replaces`, so a late repeat fails with `ABORTED`.

**Not taken.** Keeping the id with its version changes the stored state. Keeping commits longer changes which commands a root skips as repeats, so old and new roots could apply one log differently.

**Cost.** A client that sets its own id must set `replaces` too. For others, `AdminClient` makes one more read.

**Test.** `AdminApiTest.aCommitThatCouldBeRepeatedMustSayWhatItReplaces`, seen to fail without the fix. `LedgerTest.aCommitWhoseIdIsForgottenMakesNoSecondVersion` replaces a test that asked for the id to be kept.
