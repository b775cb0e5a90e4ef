# A batch's sender did not gain the source of the column that it filled

**Found by.** Working out what each sender of a [shared statement](../sql-batches.md#on-a-busy-shard) may learn.

**How it showed.** A zone with no label gave a faith to a `BatchWriter` for `members.faith`, and had no label afterwards. So it could send the same value to ads. After a single write it has `religion`.

**Cause.** The guard raised the statement's own zone, as by data that it held. The writer passed on only what that zone had read.

**Fix.** Each sender gains those categories before its stage completes. It does not gain the rows' members, as a single write's zone does if it knows none.

**Test.** `BatchWriterTest.aSenderGainsTheSourceOfTheColumnThatItFills`.
