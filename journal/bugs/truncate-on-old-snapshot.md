# truncate-on-old-snapshot, close-stamps-every-table, event-triggers-off, update-from-drops-table-label

**Found by** an independent tester (a model). The last is under [data-only-move-leaks](data-only-move-leaks.md).

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| truncate-on-old-snapshot | An operator rewrote a table at `REPEATABLE READ`, and a row lost a label that it had gained meanwhile | The trigger read the high-water label on the old snapshot | It locks that row, so the truncation fails with 40001 | `RestoredTablesTest.aTruncationOnASnapshot...` |
| close-stamps-every-table | Services' transactions failed all through `sql close` | A public row counted as one from elsewhere, so each table began a new epoch | The public label counts as covered | `RestoredTablesTest.aTableOfPublicRows...` |
| event-triggers-off | On PostgreSQL 17, a renaming went unseen under that setting, and `doctor` passed | Nothing looked at it | `doctor` fails if it is off for the server, the database or a role | `OperationsTest`, with the catalog row that version 17 would store |

**Still open.** A session's own `SET event_triggers = off` is [partly mended](event-triggers-off.md).
A guard whose retries all meet a new stamp still gives 08006 and not 40001.

**Cost.** Such a truncation must run again.

**Not checked.** Nothing ran on version 17. Each test failed without its fix.
