# failover-unwatches-a-table

**Found by** an independent tester (a model), by reading.

**How it showed.** After a failover, an erased member's row that was loaded past the guard was served, where the table should have been refused.

**Cause.** A guard's first use of a table of members has the database watch it. That commit waited for no standby, because guards said it again after a failover. Since they keep their tables through one, they no longer did, and the commit could be lost.

**Fix.** Among three copies it waits for a standby. Forgetting the permission at a failover was not taken: each guard would then need a connection of its pool for each table, just when the new primary can least afford that.

**Cost.** One confirmed commit for each table, once.

**Test.** `ThreeCopiesTest.aTableOfMembersIsStillWatchedAfterAFailoverThatLostTheLastLog`.
