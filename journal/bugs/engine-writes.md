# The engine kept a table from a message that failed, and fails large writes

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** `CREATE TABLE t AS ...; SELECT 1/0` gave the error and left the table. And an update of 600,000 long keys
failed for the size of a result that it does not have.

**Cause.** The guard commits `CREATE TABLE AS` by itself. For the second: in a transaction the guard fetches the keys of all
written rows, in case the zone's label rises before the end.

**Fix.** `CREATE` is refused unless it is alone in its message.

The second part is open, as engine-large-writes. I did not cap the keys: the commit would then have to fail or close the
whole table whenever the label has risen, which the count of an update alone can cause.

**Cost.** None.

**Test.** `AsPostgresTest.tableIsNotCreatedByAMessageThatMayYetFail`, and `writeWithNoResultIsNotTooLarge` as an expected
failure.
