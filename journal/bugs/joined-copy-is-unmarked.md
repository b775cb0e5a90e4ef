# joined-copy-is-unmarked

**Found by** an independent tester (a model), after [copy-follows-other-member](copy-follows-other-member.md) was mended.

**How it showed.** `INSERT ... SELECT` through `unnest(m.tags)`, or a join to a table of cities, put her value into his row with no mark.

**Cause.** A scan counted as others' data only if a column of its was in a select list. That listed the ways for a value to show, and missed two.

**Fix.** Each scan counts, but for a count and for a query's only table if just `WHERE` reads it.

**Test.** `StrangersRowsTest.herDataInHisRowOutlastsNoWithdrawal`.
