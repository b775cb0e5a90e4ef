# revoke-skips-database

**Found by** an independent tester (a model), as a fault of a new fix.

**How it showed.** With a control node down, `revoke` exited 3 for that node, and never told the database that has no keeper.

**Cause.** It told that database last.

**Fix.** It does so as soon as the revocation is committed.

**Test.** `RevocationTest.aDatabaseWithNoKeeperShutsAStolenKeyOutToo`, which now has a node down.
