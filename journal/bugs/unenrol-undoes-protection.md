# Unenrolment switched a table's own row security off

**Found by** an independent tester (a model).

**How it showed.** While a table was open, its owner gave it row security, revoked a public grant and set `security_invoker` on a view. Unenrolment silently undid all three.

**Cause.** The commands that undo a table's closing ran when it was opened, and again when it was released.

**Fix.** They run only for a table that is closed. One that has gained a policy while it was closed keeps its row security.

**Test.** `GradualEnrolmentTest.unenrolmentKeepsTheProtectionThatATableHasBeenGivenSince`.
