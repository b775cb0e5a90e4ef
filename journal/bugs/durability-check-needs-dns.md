# Every send failed while the brokers' bootstrap name did not resolve

**Found by** an independent tester (a model), in the first fix of [own-brokers-lose-records](own-brokers-lose-records.md). No release had it.

**Cause.** The look at a topic's settings made its client on the sender's thread.

**Fix.** It asks on a thread of its own, and keeps its last answer. **Cost.** A first send to a topic still needs the name. **Test.** Kafka's `StockBrokersTest`, which was not run without the fix.
