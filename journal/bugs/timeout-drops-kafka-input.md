# timeout-drops-kafka-input

**Found by** an independent tester (a model).

**How it showed.** While an index was built, an ads consumer's allowed upserts timed out. One other row of the table had a faith. The consumer committed past those records, and they were never stored.

**Cause.** A timeout or conflict carries the table's high-water label, and came as a block where that was forbidden. A block is final, so a consumer counts its record as done.

**Fix.** The block is audited as before, but the caller gets a refusal with the reason `CONTENDED` and the audit id. Everything that retries refusals now retries these, also across calls and the query engine.

A statement that its sources alone forbid stays blocked. The first version refused that too, and `HazardsTest` caught it on a query that a tightening had cancelled.

**Not taken.** A mark on the block. It would be lost at the first hop between the consumer and the database.

**Cost.** Such a caller can tell a conflict from a forbidden row. That it failed told it as much before, as in [K21](K21.md).

**Test.** `FailedWritesTest.aTimeoutWhoseLabelIsForbiddenCanBeTriedAgain`. The tests of conflicts now require that refusal and the block's record.
