# An erasure left a member in the lake, and she could come back

Found by an independent tester (a model), in [the check of Trino](../check-of-trino.md).

**Problem.** The receipt counted these tables as done:

| Case | What stayed |
| --- | --- |
| Her rows filled a whole file | The last manifest's entry for the deleted file, whose bounds are her values. `$entries` showed them |
| A table partitioned by her name or id | An empty folder, with that value as its name |
| The nodes were killed during a `CREATE TABLE AS` | Its Parquet files, in a folder that no table leads to |

After the erasure, `INSERT INTO members VALUES (7, ...)` worked, and an analyst read that row.

**Fix.** An erasure rewrites the manifests itself, and empty partitions' folders go. A table that is being made or dropped has a note, by which an erasure finds its folder.
Writers refuse an erased member's row, and every scan leaves such rows out.
