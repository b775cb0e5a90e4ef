# open-table-outlives-its-bound

**Found by** an independent tester (a model).

**How it showed.** A table that was open to clients for ads became a carrier. A guard wrote religion there, and `psql` read it.

**Cause.** Only enrolment and the doctor compared an open table with its sink.

**Fix.** No label enters a table before its high-water label covers it. So each rise of an open table's is checked against the sink, for guards and declarations alike. Writes that raise nothing pay nothing.

**Cost.** Between the narrowing of a sink and the next enrolment, a write that would raise the table is blocked.

**Test.** `GradualEnrolmentTest.anOpenTableTakesNoMoreThanItsSinkAdmitsThoughItBecomesACarrier`.
