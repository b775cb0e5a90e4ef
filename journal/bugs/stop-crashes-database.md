# An orderly stop killed the database

Found by an independent tester (a model).

**How it showed.** After SIGTERM to `pmesh node database`, or an `up` whose policy was rejected, keyed reads were refused until a vouch.

**Cause.** The shutdown hook and `Cluster.close` sent SIGKILL. `down` did so too after 10 s, which a last checkpoint can exceed.

**Fix.** All three use `ProcessTrees.stopAll`, which asks first, and gives a database five minutes.

**Cost.** A stop takes as long as the checkpoint. A keeper still gives its server only 20 s.

**Test.** `OrderlyStopTest.aRejectedUpAndASupervisorsSignalShutTheDatabaseDown`.
