# listed-members-outlast-withdrawal

**Found by** an independent tester (a model).

**How it showed.** An open `SELECT DISTINCT ON (id) ... WHERE id IN (nine ids)` handed ads her row after her withdrawal.

**Cause.** The nine became a crowd with no names, so each later check passed.

**Fix.** The result's label keeps them: see [named members](../many-members.md).

**Cost.** None of its own.

**Test.** `ManyMembersRowsTest.whatWasReadGoesOnUntilOneOfItsOwnMembersWithdraws`.
