# A rollback that is no restart

Found by the developers (models), who listed it as known.

**How it showed.** A machine that is rolled back with its memory keeps its start time, and so its stamp. A guard that only reads never looked at the token again, and served the old labels.

**Cause.** The token was checked at a new stamp, and by writers.

**Fix.** Such a rollback breaks every connection that was in use. So each new connection to a single server must find the newest token, or the guard verifies the server again, which floors its tables.

**What was wrong on the way.** The first version looked on the guard's spare connection before the next statement. That made every open transaction depend on a free connection and on the roots.

**A second cause.** Tokens came only from a timer, so a job that wrote and ended within 5 s left none. Any snapshot since the token before, however old, then passed for a crash. A guard that has written now makes a token when it is closed.

**Cost.** One query and one read of the roots for each new connection to a server without keepers. If that read fails, the guard's open transactions have to run again. Closing a guard that wrote takes a commit in the database and one in the roots, and waits up to 2 s for them.

**Test.** `RollbackRecoveryTest.machineThatWentBackWithItsMemoryIsFoundOutByANewConnection` puts the old contents back with SQL, and uses no real snapshot of a machine. `aRollbackToBeforeAShortJobIsFoundOutThoughAnOperatorVouches` has the short job. The first failed without the check.

**A third cause.** A bare `pmesh sql vouch` claimed that nothing was rolled back, and every power cut had an operator type it. It now claims nothing, and three copies [need none](../witness.md) after a power cut.
`WitnessedCopiesTest` has both. It replaces an expected failure in which the operator's word was false.

## Given up

What is left is a snapshot that has the newest token: one from the last seconds before the loss, or from before the last writes of a process that was killed.

Take two runs that are the same up to the snapshot. In one a row then gains a label, its writer is killed, and the snapshot is put back. In the other the writer is killed just before it writes. Database, control plane and surviving guards hold the same bytes in both.
So a rule that serves the row in the second run serves it in the first. After a restart both are refused, and only an operator's false word opens them, which the promise excludes. With the memory there is not even a restart.

The runs differ only if each rise is recorded outside the database before it is acknowledged. That puts a commit of the roots, which all shards share, into every write that may raise a label, and stops those writes whenever the roots are away. It was not built.
If the control plane went back as well, no record outside is left at all.

Also open: a connection that was idle throughout, until any guard notices; three copies that all go back with their memory; and a standby that replayed across diverged logs between two crashes that no guard saw, which was never reproduced.
