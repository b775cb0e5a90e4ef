# partitioned-table-cannot-stay-open

**Found by** an independent tester (a model).

**How it showed.** Gradual enrolment of a partitioned table with rows always ended in "stopped by the guard".

**Cause.** Taking in a partition changes the stamp, and `OpenTables` kept the earlier one.

**Fix.** It reads the stamp for each table.

**Cost.** One small query for each open table at enrolment.

**Test.** `RowSecurityTest.enrollingAndUnenrollingLeavesAnEqualDump`.
