# restored-database-forgets-revocation

**Found by** an independent tester (a model).

**How it showed.** A local cluster's lone database was restored on a new disk, and a revoked operator read its rows again.

**Cause.** Its list was only in the node's `conf`, which no backup has, and only `control revoke` wrote it.

**Fix.** Before a server with no keeper starts, it is given what the cluster's control nodes have on their disks. It keeps a `revoked` file as they do, so an older one takes nothing away.

**Left.** A machine with no control node, or one whose control nodes lost their disks too. Run `pmesh control revoke` again there.

**Test.** `RevocationTest.aDatabaseWithNoKeeperShutsAStolenKeyOutToo`.
