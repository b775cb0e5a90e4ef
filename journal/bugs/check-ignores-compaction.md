# check-ignores-compaction

**Found by** an independent tester (a model).

**How it showed.** `check` and `where` allowed a write to a compacted topic that the enforcer blocked.

**Cause.** The rule was in the Kafka adapter, with a second copy in the replay.

**Fix.** It is in `Destination`. The adapter, the replay, `check`, `where` and the diff all use that.

**Not taken.** The finder's fix put it into `Destination.check` itself. That also judges reads, and would block the old records of a topic that became
compacted. So `asWritten()` gives the writer's view. Approvals keep the wider one, as a topic's source can grow with nobody's approval.

**Cost.** None.

**Test.** `ReviewTest.aCompactedTopicTakesOnlyWhatItsSourceCovers` and `OfflineCommandsTest.checkBlocksWhatACompactedTopicsSourceDoesNotCover`.
`reachTellsDirectRoutesFromThoseThroughDeclassifiers` had pinned the wrong answer.
