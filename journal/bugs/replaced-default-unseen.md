# replaced-default-unseen

**Found by** the authors of the guard, and listed as a limit.

**How it showed.** With no superuser, a migration added a column whose default read a faith, and then set another default. Ads read the column.

**Cause.** A guard took the default that it found for the one that had filled the rows.

**Fix.** A new column with values is now refused until a vouch, unless something accounts for them:

- Its default uses only built-in functions, and gives the value that the catalog keeps for the old rows.
- The migration's own transaction is asked before it commits, and the server has counted no dropped default in it. `OperatorSessions` asks, and so Flyway and Liquibase under the starter do.
- An event trigger saw it, or it ran under a declaration.

A partitioned table keeps that value in its partitions, where nothing had looked, so a dropped default went unseen there too.

**Not taken.** Comparing the default's id with that of the table's new file, or accepting a recent time for `now()`. One more rewrite deceives the first, and a secret time the second.

**Cost.** In psql with no superuser, `ADD created timestamptz DEFAULT now()` on a table with rows needs `sql vouch --column`.

**Test.** `OwnersMigrationsTest`.
