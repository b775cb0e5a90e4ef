# one-withdrawal-drops-others-spans

**Found by** an independent tester (a model).

**How it showed.** One of three members withdrew before an export, and all three spans were dropped.

**Cause.** Spans with the same categories were exported under the join of their members, and blocked together.

**Fix.** Spans are also grouped by which of the sinks that need consent admit them. To retry a blocked group span by span was rejected, as that takes up to 512 requests or audited blocks for one export.

**Its price.** A decision for each span and such sink, on the exporter's thread. A withdrawal that arrives while a group is being sent still drops that group.

**Test.** `CollectorTest.aWithdrawalWithholdsOnlyThatMembersSpans`.
