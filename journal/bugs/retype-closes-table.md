# Retyping any column closed a table with a labelled tombstone

**Found by** an independent tester (a model).

**How it showed.** After `ALTER n TYPE bigint`, ads was blocked from a public row.

**Cause.** A key counted as new if its index had a young `xmin`, and every rewrite rebuilds the index. Tombstones of an old key join all reads.

**Fix.** The key is compared with the table's [recorded shape](../table-shapes.md): its columns, their order and their types. A `USING` on a key column counts too, unless it is a cast between integers.

**Test.** `SchemaChangeTest.aRewriteThatKeepsTheKeysValuesLeavesOtherRowsOpen` fails at 87e1fe6a. `tombstonesOutliveAChangeOfTheKeysValues` has what must still close.
