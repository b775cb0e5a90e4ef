# Kafka Streams shut down at the first rebalance after a withdrawal

**Found by** an independent tester (a model), in the first fix of [sidecar-side-paths](sidecar-side-paths.md). No release had it.

**Cause.** The sidecar labelled the data of Kafka's own assignors too, and withheld Streams' subscription from it once a member had withdrawn.

**Fix.** Only other assignors' data is labelled. **Cost.** Data under a stock assignor's name has no label. **Test.** `GroupMessagesTest`.
