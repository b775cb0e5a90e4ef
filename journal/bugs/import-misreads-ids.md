# import-misreads-ids

**Found by** an independent tester (a model).

**How it showed.** An import acknowledged `1.2345678E7`, `="23456789"` and ids with invisible characters, which bound nobody. An unquoted `7,123` withdrew member 7.

**Cause.** The command listed bad forms, and ignored cells beyond its header.

**Fix.** It takes only [sure ids](../sure-ids.md), and rejects a row with more cells than the header.

**Cost.** Unusual ids need `--text-ids`.

**Test.** `IdsTest` and `ConsentCommandsTest`.
