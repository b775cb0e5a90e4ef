# K39: writes hung without the synchronous standby

Found by the developers (models), who listed it as known.

**How it showed.** With the standby down, frozen or being rebuilt, every write waited, for ever unless it had a timeout.

**Cause.** A commit needs the one standby, and PostgreSQL has no limit on that wait.

**Fix.** Since 3a39c74 a new shard has three copies, and a commit needs either standby. For two servers, and for three with both standbys down, a guard that writes finds out from its restore token.
If that and one more commit each go 10 s unconfirmed, it refuses new writes with 53000, and closes its connections that wait for a commit or a lock. Their callers get 08006, an unknown outcome.
One commit of its own stays waiting, so writes resume as soon as the standby confirms it.

**Not taken.** Cancelling the waits, which shows readers a commit that a failover may undo (K6). A backend whose client has gone goes on waiting, unseen. Refusing at once needs a query before each write, and would fail writes at each restart of the standby.
Going on without the standby would lose confirmed rows.

**Also mended.** A guard made a token at each try meanwhile. Only the last 20,000 are kept, so a large fleet could in time have pushed out the recorded one. That was only read.

**Cost.** A write fails after about 25 s, or 75 s where other guards make the tokens, even if its own timeout is longer. Each one that was cut off keeps a backend and its locks until the standby is back.

**Test.** `AbsentStandbyTest.aWriteWithNoTimeoutEndsThoughTheOnlyStandbyIsDown`. As an expected failure it asked for a refusal before the first wait, which nothing short of that query can give. It now asks for an end of the write, a refusal of the next,
no sight of either, and writes once the standby is back. `ThreeCopiesTest.labelsStayExactThroughFailoversAndTheOldPrimaryIsNeverRead` writes with a copy down.
