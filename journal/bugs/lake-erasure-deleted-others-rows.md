# An erasure deleted a row of the lake that was nobody's

Found by an independent tester (a model), in [the check of Trino](../check-of-trino.md).

**Problem.** Copy `members` to `prod`, and then `CREATE OR REPLACE TABLE prod` with ten products that have an `id`. The column that was inferred to name the member outlived the replacement.
Member 7's withdrawal hid product 7 from ads, and her erasure deleted it, with all snapshots.

**Fix.** An inferred column counts only while every write fills it with members' ids. After that the table needs an entry in `subjects`, and until then an erasure names it and deletes nothing there.

The opposite slip came with it. `CREATE TABLE` makes an empty snapshot, which counted as rows, so a later `INSERT ... SELECT` never had its member inferred. That blocked ads and failed erasures for no reason.
