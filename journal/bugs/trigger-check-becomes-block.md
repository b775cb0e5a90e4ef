# A trigger's check became a block under consent

**Found by** an independent tester (a model), in the fix of [trigger-error-code-skips-label](trigger-error-code-skips-label.md). Ads got a block for a consenting member's row, where it had got 23514.

**Cause.** Each raised error counted as that of unknown members.

**Fix.** If the write is of one row by its key, and its triggers read no other, the error is that row's member's.
My first form passed its test and failed the finder's case, whose trigger has a string literal.

**Cost.** None.

**Test.** `RaisedErrorsTest.triggerThatReadsOneRowNeedsOnlyThatMembersConsent`, which fails without the fix.
