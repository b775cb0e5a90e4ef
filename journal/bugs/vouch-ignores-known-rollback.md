# vouch-ignores-known-rollback

**Found by** an independent tester (a model).

**How it showed.** Three copies were restored from a base backup, and the roots from a newer one that knew of a row's `religion`. After a plain `sql vouch`, ads read the row as public.

**Cause.** For a restored control plane, the vouch took the operator's word and did not compare the database with the mark at all.

**Fix.** It counts as a loss if the mark's token is missing though it has not expired, if a dump was loaded, or if three copies have another origin.
The usual judgement was not taken whole: an old mark cannot follow two failovers or 20,000 tokens, and would have put sound databases under high-water labels. A restored lone server that has the token stays part of K27.

**Cost.** A restore that guards had dealt with after the roots' backup counts once more, which undoes corrections made since.

**Test.** `RootsRecoveryTest.aVouchDoesNotOpenADatabaseThatIsOlderThanTheRestoredControlPlane` failed without the fix. `aTokenThatHasExpiredSinceTheControlPlanesBackupIsNoLoss` is the allowed case.
