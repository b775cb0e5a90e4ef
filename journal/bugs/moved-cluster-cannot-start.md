# moved-cluster-cannot-start

**Found by** an independent tester (a model).

**How it showed.** After a revocation, a cluster's folder was moved, and its database did not start.

**Cause.** `conf/revoked.conf` names the list by its whole path, and was the only such file that a start did not write anew.

**Fix.** Each start points it at the list in the present folder.

**Test.** `ListsInForceTest.aServerWhoseFolderHasMovedStartsWithItsList`.
