# erasure-misses-sql-copies

**Found by** an independent tester (a model), who used the mesh as a data engineer would.

**How it showed.** `consent erase` exited with 0, and `show` found no rows, while the engine served her faith from a copy that `CREATE TABLE AS` had made.

**Cause.** Both searched only the tables under `subjects`, and took all others to be nobody's.

**Fix.** Guards record what they copy, and an erasure follows that: see [the design](../erasure-follows-copies.md). It fails for each table that may have members' data and cannot be searched. It also waits for a copy that began before her rows went.

**Cost.** One more round trip for `CREATE TABLE AS`. Under `consent`, the first two runs of a write that copies into an unlisted table, or updates one, take a transaction and one more round trip. An erasure reads the description of every table twice.

**Test.** `ErasedCopiesTest`, and for the migration `EnrolledSampleTest.formatSixIsMigratedBesideItsGuardsAndItsCopiesAreNotOverlooked`.
