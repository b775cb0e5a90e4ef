# An admin client that was given one root never found the others

**Found by** an independent tester (a model). When that root died, `apply` failed, although the manual says that the client carries on at another.

**Cause.** The client read the roster only from a node that was no root. Its pings brought the directory, and it dropped that.

**Fix.** Each ping's roster is added to the known addresses. The registry and the search for cells use them too.

**Cost.** Such a client connects to all roots.

**Test.** `ProgressTest.anAdminGivenOneRootOutlivesItAndRetiresNoCellThatLacksAWarden`.
