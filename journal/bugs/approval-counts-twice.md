# approval-counts-twice

**Found by** an independent tester (a model).

**How it showed.** A root committed an approval and froze before it answered. The admin loosened the policy and tightened it again. The same `policy approve`
then retried at another root, and a second loosening went through.

**Cause.** Without `replaces`, each attempt bound to the version then current. `waive` and `shadow` were alike, and `apply` did not fix the version that its help promised.

**Fix.** `AdminClient` reads the version once and sends it with every attempt of an approval, a waiver or the start of a shadow run. The commands `apply` and `rollback` do so too.
Each shadow run has a random number, and a stop ends only the run that it quotes. The candidate would not do, as the same one can be started again.

**Cost.** One more read for each such call. A commit between the read and the call gives `ABORTED`. `ShadowRequest` has a new optional field, which older roots ignore.

**Test.** `FailingRootsTest.aCommandWhoseAnswerIsLostKeepsToTheVersionThatItBeganWith` and `AdminApiTest.aShadowMeantForAnEarlierVersionDoesNotStart`.
`aLateStopLeavesAShadowRunThatBeganMeanwhile` there was seen to fail without its fix.
