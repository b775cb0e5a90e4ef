# Closing in a cooperative rebalance committed nothing

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** A rolling restart counted 400 records as up to 533.

**Cause.** Kafka's client turns commits down in a rebalance, and closing then gives the partitions up as lost.

**Fix.** A closing consumer polls with all partitions paused until a commit succeeds. Counts no longer depend on that, since state
is committed with its input.

**Cost.** `close` can take 10 s longer in a rebalance.

**Test.** `PositionTest.closingInACooperativeRebalanceCommitsWhatIsDone`.
