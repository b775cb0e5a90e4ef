# locking-read-blocked-under-consent

**Found by** an independent tester (a model), in the fix for [plain-client-names-and-locks](plain-client-names-and-locks.md).

**How it showed.** Under consent, a plain client that had once read a member's row was blocked from every locking query, for good.

**Cause.** Such a query took in the client's whole label, whose members are unknown, and its result then had to pass consent.

**Fix.** It takes in only the categories. A lock's label names no member anyway, and the rows of the result keep their own. A call that only frees locks takes in nothing.

**Cost.** None.

**Test.** `WithdrawalsTest.aClientThatHasReadMembersCanStillLock`.
