# new-plane-old-reserves

**Found by** reading, and again by an independent tester (a model). It came with [reserves](../reserves.md).

**What can happen.** All roots are founded anew on empty disks, under the same authority. A service that is cut off keeps its reserve, and uses the old policy for up to 90 s after the new plane's first is acknowledged.

**Cause.** Empty disks cannot tell a first start from a second. Waiting out a reserve would cost every new cluster 90 s. A restore from a backup does wait: `LostReservesTest`.

**Open.** No test shows it.
