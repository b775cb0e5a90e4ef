# erased-rows-return

**Found by** an independent tester (a model).

**How it showed.** A consumer that lagged put an erased member's row back.

**Cause.** No write asked who is erased.

**Fix.** An `INSERT` whose values name an erased member is blocked and audited. Her records still reach consumers, since one of them may tell of her deletion.

**Cost.** A member who returns needs a new id, or a grant first.

**Computed members.** That missed an insert from a `SELECT` or an expression, an update of the member's column, a generated one, `MERGE`, `WITH` and triggers. Once anybody is erased, such a write runs in a transaction with the mesh's triggers on.
They list the ids that the database knows as erased, and the guard blocks the write unless all of those have granted since. That takes about four more round trips, also for each write that fires a trigger in a table under `subjects`.
A row that was inserted before the erasure and committed after it came back too. So an erasure first waits up to 20 s for the transactions that are writing those tables.

**Not taken.** Leaving erased members out of every read. Each carrier's scan would have to name its members, and her rows would still be stored.

**A write that stands still** between its check and the server, for the whole of an erasure, also put the row back. So if anybody has been erased meanwhile, the guard checks again once the statement has run.
By then it holds a lock for which later erasures wait. A write that commits by itself gives way to one in a transaction, unless the fence covers it under the same erasures.

**Test.** `ManyMembersRowsTest.anErasedMembersRowCannotBeInsertedUntilSheGrants`, and for the rest `ComputedMembersTest` and `ErasuresMeanwhileTest`.
