# regrouped-export-outlasts-withdrawal

**Found by** an independent tester (a model).

**How it showed.** A running export with `DISTINCT`, `row_number()` or `UNION ALL` handed ads a member's rows after her withdrawal was acknowledged.

**Cause.** Such rows cannot carry their member in a hidden column, and passed for aggregates.

**Fix.** Past its first fetch, such a result ends with 40001 once anybody whom it admitted has withdrawn. To end it earlier would make quick queries fail by chance.

**What is left.** Rows of the first fetch, a result that is fetched whole, groups of one member, and such a subquery beside rows that do name members are not recalled. Where withdrawals never pause, a long export must go through a table under `subjects`.

**Test.** `WithdrawnMembersTest.anExportWhoseRowsNameNobodyEndsAtAWithdrawal`.
