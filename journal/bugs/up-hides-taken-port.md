# `up` waited in silence when a control node's port was taken

**Found by** an independent tester (a model).

**Cause.** A node passed for started once something listened on its port. The control node had died, and the brokers then waited for it for five minutes.

**Fix.** `up` first looks at the ports of this machine's control nodes and brokers, and names one that is taken. It costs a connection attempt for each.

**Test.** `UpDownTest.aClusterKeepsItsPolicyAcrossDownAndUpAndLeavesNothingRunning`.
