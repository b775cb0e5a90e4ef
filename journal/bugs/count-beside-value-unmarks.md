# count-beside-value-unmarks

**Found by** an independent tester (a model), after [copy-follows-other-member](copy-follows-other-member.md) was mended.

**How it showed.** `SELECT city, count(*) ... GROUP BY city` gave a carrier her city, and the row of his that it then wrote was not marked.

**Cause.** Every scan under totals passed for a count, though the groups' own columns were shown. So did a sum of one member.

**Fix.** Only counts with no `GROUP BY` do.

**Cost.** A `sum` or `avg` that lists no members now marks what its reader writes next, unless that reader needs consent itself.

**Test.** `StrangersRowsTest.herDataInHisRowOutlastsNoWithdrawal`.
