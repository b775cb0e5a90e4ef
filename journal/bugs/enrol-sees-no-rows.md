# enrol-sees-no-rows

**Found by** an independent tester (a model).

**How it showed.** Tables that were restored into a database with no schema `pmesh` were enrolled as empty. Rows with no source then reached ads, and an open table showed none.

**Cause.** The restore forced row security, and could not make the policy. Enrolment took that setting for the user's.

**Fix.** Enrolment reads labels only through `pmesh.labels_in`, which sees every row. A forced table with no policy, whose label column has no default, is known to have been closed.

**Cost.** None.

**Test.** `RowSecurityTest.tablesThatAreRestoredWithNoPolicyAreEnrolledWithTheirRows`.
