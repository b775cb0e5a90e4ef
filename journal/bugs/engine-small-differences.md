# engine-small-differences

**Found by** an independent tester (a model), who compared the engine with PostgreSQL.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `ROLLBACK; SELECT 1 +` rolled back | An open transaction parsed ahead only before a commit | It does before a rollback too |
| `...; COMMIT; RETURN` committed | The check of syntax is a PL/pgSQL block | That language's own starts get `EXPLAIN` before them |
| `transaction_read_only` stayed on after `ROLLBACK TO` | A savepoint did not keep the modes | It does |
| A new default isolation held at once | It was read when the connection was borrowed | A transaction has the default that was committed before it |
| `DISCARD ALL` ran in a transaction | No check | 25001 |
| A client whose message had no room often missed the 53200 | The node closed while it was still sending | The message is read to its end and dropped first |
| `ROLLBACK; SELECT 1 +` rolled back a transaction that had failed | Its connection can parse nothing | The guard's spare connection parses it |
| `COPY t (generated_column) TO STDOUT` gave values | No check | 42P10 |

**Cost.** None.

**Tests.** In `AsPostgresTest`, `ShowTest` and `CrowdTest`.
