# Promoting a rebuilt standby closed public rows (partly mended)

Found by an independent tester (a model).

**How it showed.** No token came in 11 s of writes, so the mark did not name the rebuilt standby, and its promotion was taken for a restore.

**Cause.** A guard took its own token from a takeover for another guard's, and paused for up to 50 s.

**Fix.** A guard pauses only after finding a young token twice in a row, and a takeover ends a pause. The bug stays open where nothing writes after the rebuild, or the guard that made the tokens has just stopped. Three copies are not affected.

**Why the rest stays.** Until a token is made under the new standby, the mark knows only the old one. A base backup of the same name that was taken after the last token looks the same, and may lack commits that the old standby confirmed.
Trusting it would turn a needless block into a leak. Only a token after the rebuild tells them apart, and no guard need be running then.

**Cost.** One more look for each guard.

**Test.** `RecoveryTest.aStandbyThatWasRebuiltSinceTheLastWriteKeepsExactLabels` shows what is open. The shorter pause has no test.
