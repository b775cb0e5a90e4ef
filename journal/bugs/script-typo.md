# script-typo, early-tag, copy-generated, K33

Four ways in which the query engine answered otherwise than PostgreSQL.

**Found by** an independent tester (a model), as parts of sql/small-differences. K33 was in the project's own list.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| script-typo | `BEGIN; INSERT ...; COMMIT; SELECT 1 +` stored the row | Each statement was first parsed when its turn came | The server parses all of them first. Inside a transaction that waits until just before a commit, as it would take the snapshot |
| early-tag | `INSERT 0 2`, and then the error of a deferred constraint | The count went out before the commit | The last write of a simple query holds its count back. If that may not be read, it is blocked before the commit as before |
| copy-generated | A table's `COPY` could not be loaded again | It ran as `SELECT *` | Generated columns are left out, by the driver's metadata |
| K33 | `SET` outlived a rollback | The engine keeps settings itself | They are restored at a rollback, an error or a savepoint |

**Wrong guess.** A first test sent its message through a prepared statement, which the driver splits even in simple mode, and so showed the bug after the fix.

**Second fix.** A typo in `SET` or in a transaction statement was still found only in its turn. Those that follow a commit are now parsed ahead too, with `START TRANSACTION`, `ABORT` and `RELEASE` in place of the words that PL/pgSQL claims.
With no commit before it, the typo's error undoes the message's work anyway, so the usual messages cost no more. `alsoIfItIsInASettingOrATransactionStatement` failed without the fix.

**Left.** The rest of K33, gaps in a sequence after a batch.

**Cost.** One round trip for each statement of a message that has several, and one for `COPY` of a table.

**Test.** `AsPostgresTest`, whose four cases were expected failures before.
