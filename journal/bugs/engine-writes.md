# The engine kept a table from a message that failed, and fails large writes

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** `CREATE TABLE t AS ...; SELECT 1/0` gave the error and left the table. And an update of 600,000 long keys
failed for the size of a result that it does not have.

**Cause.** The guard commits `CREATE TABLE AS` by itself. For the second: in a transaction the guard fetches the keys of all
written rows, in case the zone's label rises before the end.

**Fix.** `CREATE` is refused unless it is alone in its message.

For the second part, engine-large-writes, the server now sums a write's keys up, and sends none if they exceed half a portion. The write then stands.

**Given up.** If the label rises after such a write, its commit still fails with 54000, and nothing is stored. The rows must take that label also after a rollback, which erases all
that the server could have kept about them. So the engine would have to hold keys without a bound, or close the whole table.

**Cost.** A running sum over the keys of each write through the engine that can have several.

**Test.** `AsPostgresTest.tableIsNotCreatedByAMessageThatMayYetFail`, and `writeWithNoResultIsNotTooLarge`, the former expected
failure. `DecisionTest.writeWhoseKeysHaveNoRoomIsNotCommittedUnderAHigherLabel` shows that what remains is safe.
