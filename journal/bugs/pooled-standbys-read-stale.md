# pooled-standbys-read-stale

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** Two standbys shared one pool of PgBouncer's, and one lagged. A row gained `religion`, and ads still read its old value there, as public.

**Cause.** The wait for the standby was a transaction of its own, so the pooler gave the query to the other. The standby's name and its proven history were also kept for the connection.

**Fix.** Behind a pooler the wait runs in a transaction that ends with `ROLLBACK AND CHAIN`. The session is never idle, so the pooler keeps it, and the caller's transaction gets its snapshot only afterwards.
A query in auto-commit mode runs in a transaction. The name and the history are checked each time.

| Not taken | Why |
| --- | --- |
| Refuse a pooled standby | A pool of one standby was sound, and is documented |
| Wait inside the caller's transaction | Under `REPEATABLE READ` the first look at the position would take the snapshot |
| Compare `cluster_name` afterwards | Standbys may share a name, and a pool that takes turns would never give the same one |

**Cost.** Six more round trips for a query of a pooled standby in auto-commit mode, counted from the code, and none for any other connection. Its permitted rows are chosen under `READ COMMITTED`.

**Test.** `PooledStandbysTest`, whose first test failed without the fix in each of its four modes.
