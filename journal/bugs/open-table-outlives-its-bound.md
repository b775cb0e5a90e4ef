# open-table-outlives-its-bound

**Found by** an independent tester (a model).

**How it showed.** A table that was open to clients for ads became a carrier. A guard wrote religion there, and `psql` read it.

**Cause.** Only enrolment and the doctor compared an open table with its sink.

**Fix.** Guards and declarations check each write to an open table against its sink. If the policy has lost that, the table takes no new label. The first fix checked only rises of the high-water label, but a rollback can raise that with no write.

**Cost.** A write to an open table has one more check.

**Test.** `GradualEnrolmentTest.anOpenTableTakesNoMoreThanItsSinkAdmitsThoughItBecomesACarrier`.
