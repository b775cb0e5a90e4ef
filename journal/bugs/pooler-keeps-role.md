# pooler-keeps-role

**Found by** an independent tester (a model).

**How it showed.** After a guard had used PgBouncer in transaction mode, plain `psql` with the same login read a faith as `pmesh_guard`.

**Cause.** `SET ROLE` and the guard's other settings stayed in the server's session, which the pooler lends to anybody.

| Option | Verdict |
| --- | --- |
| Refuse poolers | Safe, but companies that run one could not use the mesh. |
| Always set the role in each transaction | Ten more small statements for each lookup, where the guard now has two. Services with no pooler would pay for nothing. |
| One `SELECT set_config(..., true)` before each statement | Cheaper, but it takes the snapshot, after which the level of isolation cannot be set. That level is session state too, and the labels of conflicts depend on it. |
| Set it in each transaction only behind a pooler | Chosen. |

**Fix.** A pooler makes up the process id that it gives its client, so the guard compares that with `pg_backend_pid()` before it sets anything. If they differ, `SharedSession` puts
`BEGIN` and eight `SET LOCAL` before a transaction's first statement, and in auto-commit mode `COMMIT` after it, all in one round trip. A statement that missed them would lack the role, and fail.

**Cost.** None without a pooler. Behind one, a batch or a savepoint that begins a transaction takes a round trip more, as does an error in auto-commit mode. A description takes two more.

**Left.** Behind a pooler the guard does not know its server process. So it cannot see a cycle with `VACUUM FULL` and times out instead, and it does not cut off a commit that has no timeout and waits for a dead standby.
A pooler that passes the true id on keeps a session for one client, and must reset it afterwards.

**Test.** `PoolerTest`, with PgBouncer 1.18.
