# dump-omits-rows

**Found by** an independent tester (a model).

**How it showed.** With no superuser, the manual's `pg_dump` exited 0 and held none of the 100 rows of a table with a tenant policy.

**Cause.** Enrolment forces row security to turn away the owner's unguarded sessions. That also made the table's own policies filter the owner, and `--enable-row-security` accepts that in silence.

**Fix.** The owner goes on passing the policies that only enrolment forced on it. Where rows would still be hidden, the dump fails. See [row security](../row-security.md).

**Cost.** Such tables get up to four more policies, and their restrictive ones a prefix.

**Test.** `RowSecurityTest` reads the six commands from the manual, runs them, and checks rows and labels.
