# marked-write-takes-pool

**How it showed.** On a tenth of the fleet with consent, half of all swipes failed even at half the rate. Their service spent half of its time on the JDBC pool.

**Cause.** A swipe's id is not its member's, so each row is marked. The step that adds the mark always asked for a connection, in case the table's high-water label had to rise, so the write left its pipe. Four connections and three round trips each then bounded the service.
The ceiling of a write that commits by itself lacked the mark as well, so in a table with purposes it failed once and ran again in a transaction.

**Fix.** The step takes a connection only if it has to raise that label or record a block, and the ceiling has the mark. A larger pool would have hidden it until the next rate.

**Tests.** `ConsentOfWritesTest` writes such rows while it holds the pool, and `RoundTripsTest` counts their trips. In the folded main job, calls of the pool went from 361 in 20 s to none.
