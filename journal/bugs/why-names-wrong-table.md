# why-names-wrong-table

**Found by** an independent tester (a model).

**How it showed.** For a blocked join, `why` said that email came from a table that never held any.

**Cause.** The record's trail was one entry: the whole result's label under the first forbidden table.

**Fix.** `Gate.check` takes the parts of a label. A read names each table and its views. A write, `CREATE TABLE AS` and keyed state put the zone's own
trail first.

**A second fix.** `--source` found a block by its first forbidden table only. It now matches every place in the trail, also within `a + b` (`AuditEvent.isFrom`), so it finds old records too. A first try took only places that gave a label, and missed a table whose rows were never read because another had blocked the statement.
`FlowCountsTest.aBlockIsFoundByEachForbiddenTableThatItRead` and `AuditCellTest` show it.

**Cost.** None for a transfer that is allowed, but for one more check at each touch of keyed state.

**Test.** `FlowCountsTest.aBlockedJoinSaysWhichTableBroughtWhat`, for a read and a write. The other places have no test of their own.
