# unenrol-hides-rows

**Found by** an independent tester (a model).

**How it showed.** After `sql unenrol`, a detached partition showed none of its 100 rows.

**Cause.** It was no enrolled table, so it kept its forced row security, and lost its policy with the schema.

**Fix.** Unenrolment refuses while a table has labels and is not enrolled.

**Cost.** One more enrolment in that case.

**Test.** `RowSecurityTest.aDetachedPartitionKeepsItsRowsThroughUnenrolment`.
