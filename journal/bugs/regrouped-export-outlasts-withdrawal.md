# regrouped-export-outlasts-withdrawal

**Found by** an independent tester (a model).

**How it showed.** A running export with `DISTINCT`, `row_number()` or `UNION ALL` handed ads a member's rows after her withdrawal was acknowledged.

**Cause.** Such rows cannot carry their member in a hidden column, and passed for aggregates.

**Fix.** A result that may hold members whom its rows do not name ends with 40001 once anybody whom it admitted has withdrawn. A first fix spared the first fetch, whole results, groups and subqueries, which all leaked. The engine also asked for consent when it read a row, and could then wait for the server with that row in hand. It now asks again as it sends.

**The price.** Where withdrawals never pause, a `GROUP BY` or `DISTINCT` over all members fails unless it is read between two of them, even if its groups are large. A hidden column with the member of each group of one would lift that, and was not built.

**What is left.** A query with `count`, `sum` or `avg` and no group, `DISTINCT`, window or set operation passes for an aggregate. That is judged by its text, also if another part of it gives one member's value.

**Test.** `WithdrawnMembersTest.anExportWhoseRowsNameNobodyEndsAtAWithdrawal`, `aFetchedResultThatCannotLeaveHerOutEndsUnlessItIsATotalOrOfOthers` and `aChunkThatTheEngineHoldsLosesHerRow`.
