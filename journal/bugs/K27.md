# A rollback that is no restart (partly mended)

Found by the developers (models), who listed it as known.

**How it showed.** A machine that is rolled back with its memory keeps its start time, and so its stamp. A guard that only reads never looked at the token again, and served the old labels.

**Cause.** The token was checked at a new stamp, and by writers.

**Fix.** Such a rollback breaks every connection that was in use. So each new connection to a single server must find the newest token, or the guard verifies the server again, which floors its tables.

**What was wrong on the way.** The first version looked on the guard's spare connection before the next statement. That made every open transaction depend on a free connection and on the roots.

**Open.** A snapshot that has the newest token is the same bytes as a server that lost nothing. After a crash its rows are refused, and an operator who then vouches wrongly is believed. With its memory it passes unseen. Only recording
every rise of a row's label outside the database would tell, which is a commit of the roots for each labelled write. That was not built. Also open: a connection that was idle throughout, until any guard notices; three copies that all go back
with their memory; and a standby that replayed across diverged logs between two crashes that no guard saw, which was never reproduced.

**Cost.** One query and one read of the roots for each new connection to a server without keepers. If that read fails, the guard's open transactions have to run again.

**Test.** `RecoveryTest.machineThatWentBackWithItsMemoryIsFoundOutByANewConnection` puts the old contents back with SQL, and uses no real snapshot of a machine. `aRollbackThatAnOperatorVouchedForKeepsLabels` shows what is open. The first failed without the check.
