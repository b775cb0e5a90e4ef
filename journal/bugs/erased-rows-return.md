# erased-rows-return

**Found by** an independent tester (a model).

**How it showed.** A consumer that lagged put an erased member's row back.

**Cause.** No write asked who is erased.

**Fix.** An `INSERT` whose values name an erased member is blocked and audited. Her records still reach consumers, since one of them may tell of her deletion.

**Cost.** A member who returns needs a new id, or a grant first. An insert that computes its member, as from a `SELECT`, is not seen. That part is open.

**Test.** `ManyMembersRowsTest.anErasedMembersRowCannotBeInsertedUntilSheGrants`, and for the rest `MembersOpenBugsTest`.
