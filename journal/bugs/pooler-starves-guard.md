# pooler-starves-guard (partly open)

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** 30 clients ran short transactions through PgBouncer's default pool of 20, from a cold start. In one run all stood still for 10 s, and 17 failed with 57014. In another, 16 committed in 40 s.

**Cause.** In a transaction, the guard plans a new statement and raises a table's label over its spare connection, which needs a session of the same pool. All sessions belonged to transactions that waited for it.

**Fix.** Once a task on that connection has taken a second, other transactions behind a pooler that want it for those purposes get 40001. If it was a transaction's, that lasts until a second after its end. Their rollbacks free sessions.
In one run of the same script, 22,618 committed, 19 got 40001, and the slowest took 1.3 s. The script demands that none fails, so it still exits with 1.

| Not taken | Why |
| --- | --- |
| A shorter wait for all | A raise is several tasks, and its caller would be turned away between them |
| One transaction at a time keeps the connection for its whole statement | It may then wait for a row of one that waits for the connection |
| Turn the end of a transaction away too | A rollback must first record the labels that it owes |
| End and begin again a transaction that has only read | Its caller would see its locks and its time change |

**Still open.** Those transactions must run again. One that is alone in its process has nobody to turn away, so if idle transactions or other processes fill the pool, it waits until the pooler gives up, which took 141 s with PgBouncer's defaults.
By the code, so do transactions that meet a change of the schema while they fill the pool. A pool with more sessions than open transactions has none of this.

**Cost.** Behind a pooler, a task that is slow for another reason also gives those others 40001, where they would have waited.

**Test.** `PoolerTest.transactionsThatFillThePoolMakeRoomForTheGuard`. `alsoIfOnlyOneOfThemNeedsIt` is expected to fail.
