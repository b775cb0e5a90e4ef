# stamp-changes-under-a-command (fixed)

**Found by** `RowSecurityTest` on PostgreSQL 18, once, in a full run at 661ad760.

**How it showed.** `sql unenrol` failed with "stopped by the guard". Nothing had been changed yet, so running it again would have worked.

**Cause.** The command asked for the schema's stamp, and then for a table under that stamp. A running guard may change the stamp at any time, as after a restore. The comment beside the first statement said so, and the code still left the gap.
The doctor already repeated its look in that case, with a loop of its own.

**Fix.** That loop is now `Rereading`, which enrolling, unenrolling and correcting use too. Inside a transaction it goes back to a savepoint. The test changes the stamp between the two statements, and fails with the same error without the fix.
