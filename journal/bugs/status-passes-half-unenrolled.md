# status-passes-half-unenrolled

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** `pmesh sql unenrol` gave up on a lock midway. Guards then refused every statement, and `pmesh status` exited with 0.

**Cause.** The check of a shard asked for the database's name and token, and not whether its enrolment is whole, as guards do.

**Fix.** It asks that too. This also covers a restore that lacks its grants.

**Cost.** One more connection for each database in `status` and `doctor`.

**Test.** `OperationsTest.aDatabaseThatGuardsRefuseIsAProblem`.
