# plain-hedge-misses-writes

**Found by** an independent tester (a model), by reading.

**How it showed.** With a slow primary, an unguarded `SqlClient` with `synchronous_commit=off` read the old row after its own acknowledged update. A lookup on a table with an heir, or one that ended a `UNION`, gave one of two rows.

**Cause.** A standby's answer is right only if commits wait for a standby, and a key has one row at most. Guards see to the first. The test for the second missed that a unique index does not cover heirs, and took the first arm of a `UNION` for a list of columns.

**Fix.** Such a client, table or text gets only the primary's answer.

**Cost.** None for other lookups. An unguarded client still cannot know of another client that commits without waiting.

**Test.** `PipesOnThreeCopiesTest.theyDoSoForAnUnguardedClientToo` and `butNotForOneWhoseCommitsWaitForNoStandby`.
