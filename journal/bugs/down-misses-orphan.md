# `down` left the server of a dead keeper running

Suspected by an independent tester (a model), and then shown by the test.

**How it showed.** `down` succeeded, and that copy still listened.

**Cause.** It knew only the keepers' processes.

**Fix.** It then stops each server that works in one of the cluster's data folders and has no keeper.

**Cost.** None.

**Test.** `OrderlyStopTest.downStopsTheServerOfAKeeperThatHasDied`, which failed before the fix.
