# rollback-retry-text-gone

**Found by** an independent tester (a model). A regression of e43619e6.

**How it showed.** A committed rollback, sent again with its id, got `NOT_FOUND: the text of version 2 is gone`.

**Cause.** `PolicyDesk.differs` needed the target's text, which the roots may drop between the attempts.

**Fix.** Without that text it compares nothing, and the first answer is given.

**Cost.** A rollback to a dropped text, wrongly sent under another commit's id, gets that commit's answer, as it did before e43619e6. `AdminClient` draws a new id for each commit that has none.

**Test.** `AdminApiTest.aRepeatedRollbackGetsItsFirstAnswerAfterItsTargetsTextIsGone`, which failed without the fix. The tester's script passes. The case under Cost was not tested.
