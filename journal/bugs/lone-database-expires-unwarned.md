# lone-database-expires-unwarned

**Found by** an independent tester (a model).

**How it showed.** A lone database's certificate had an hour left, and `status` and `doctor` said nothing.

**Cause.** They knew only what holders tell the control nodes, and a server with no keeper calls none.

**Fix.** In a local cluster both also read the certificates that such servers have loaded.

**Left.** Stores with no `--roots` elsewhere, and the metrics.

**Test.** `KeeperlessDatabasesTest`.
