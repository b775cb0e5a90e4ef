# close-misses-earlier-inserts, close-deadlocks-with-writers, reenabled-event-trigger-hides-migration

**Found by** an independent tester (a model), on the fixes that gave tables their triggers.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| close-misses-earlier-inserts | A row that an operator copied during an upgrade leaked to scans, also after `sql close` and a vouch | Only the trigger raised the high-water label, and it came later | A table that gets its triggers has its rows' labels read |
| close-deadlocks-with-writers | `sql close` failed 7 times of 9 beside transactions that write two tables | It locked 50 tables in one transaction | One table at a time |
| reenabled-event-trigger-hides-migration | After a plain `ALTER EVENT TRIGGER ... ENABLE`, a replica's renaming leaked, and `doctor` passed | That state counted as watched | `doctor` fails for it, and `sql enrol` catches up with the columns |

**Not taken.** Reading the rows under the trigger's lock, which would stop a large table's writers. They are read before it and after it.

**Wrong guess.** `pmesh.follow` alone did not catch up: the renamed column had taken a name that it knew.

**Cost.** Two scans of each table at `sql close`. If a table lost a column unseen, all its columns count as renamed from that one, and must be listed in `sources`. Two columns that swapped names unseen leave no trace.

**Test.** `RestoredTablesTest`: `aTableThatGetsItsTriggers...`, `aTransactionThatWritesTwoTables...` and `eventTriggersThatWereSwitched...`. Each failed without its fix. The finder's scripts were not run again.
