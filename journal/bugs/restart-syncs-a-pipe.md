# restart-syncs-a-pipe

**Found by** `RejoiningTest.primaryWithASickDiskHandsOverAndComesBackAsAStandby`, on a crowded machine.

**How it showed.** A former primary never came back as a standby. Each try failed in `sync` with "Invalid argument".

**Cause.** That path syncs everything in the node's folder, and the test's sick disk is a pipe there. A socket would do the same.

**Fix.** Only files and folders are synced. No test forces that path.
