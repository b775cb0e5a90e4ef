# doctor-passes-unguarded-reader

**Found by** an independent tester (a model).

**How it showed.** An owner's `doctor` passed while a guard's login read a faith with no guard: through a materialized view, with `BYPASSRLS`, or in a restored table.

**Cause.** Only a superuser tried the tables as each role, and only the enrolled ones.

**Fix.** `unprotected.sql` finds in the catalog each labelled relation in which such a login meets no row security. Partitions, and tables that have labels and wait for enrolment, count.

**Cost.** One more query for the doctor.

**Test.** `RowSecurityTest.theDoctorFindsWhatALoginCanReadWithNoGuard`.
