# stuck-client-test-waits

**Found by** a run of the tests at a load of about 200.

**How it showed.** `HazardsTest.aClientThatStopsReadingHoldsUpNeitherMemoryNorATightening` timed out while it read to the connection's end.

**Cause.** The test took a second of rest in the warehouse to mean that the engine was stuck in a write. If the tightening comes between two writes, the engine sends a block and stays connected, which is right.

**Fix.** The test waits until the engine's thread is in that write, too. A socket's buffers may still grow, so it takes a cut or a block, and nothing else. A second case tightens at once.
Both require that the table's lock is freed before the client reads on.

**Cost.** None.
