# export-not-renamed-after-close

**Found by** an independent tester (a model).

**How it showed.** Renaming a labelled file after the enforcer had closed was refused, with the advice to list a path that was listed.

**Cause.** The refusal is right, as no policy is in force. The message was that of a block.

**Fix.** The error says that the enforcer has closed, and the manual says to move such a file before. The finder's script expects the move to pass, so it still fails.

**Test.** `ReadBackTest.aMoveAfterTheEnforcerHasClosedSaysSo`.
