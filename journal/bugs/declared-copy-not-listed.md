# An operator's copy was not listed when its source gained a category

**Found by** an independent tester (a model). After a true `sql write --public`, `apply` exited 0, and ads read the copy.

**Cause.** The search ignored the audit's declarations.

**Fix.** Each table that one names counts as a copy of any source that was readable, and is followed onward.

**Cost.** More waivers, also after Spring's migrations. The search reads the whole audit wherever there is a database.

**Test.** `CopiesTest.aTableThatWasWrittenPastTheGuardMayHoldACopyOfAnySource`. `PrivacyAnswersTest` failed on this fix, since the stand-in loads its tables so. It now expects exactly those too.
An independent tester (a model) judged that weaker, since a declaration hid the recorded way to `tastes`. So a recorded way now comes first, and the test asserts the ways.
