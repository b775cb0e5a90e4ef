# order-of-use-unlabelled

**Found by** reading, with [eviction-unlabelled](eviction-unlabelled.md).

**How it showed.** A request looked a faith up in a `LinkedHashMap` that is ordered by access. A public request then listed the keys, found that faith last, and had no label.

**Cause.** `get` counted as a read, and in such a map it is also a write.

**Fix.** A look by key that may move the entry stamps the map for those who list or count its keys. Looks by key and stores gain nothing from that.

**Cost.** Each read of such a map by woven code takes the slow path. A read of any other container has one more test of its class.

**Test.** `BoundedMapsTest.theOrderOfUseHasTheLabelsOfThoseWhoLookedAKeyUp` failed without the fix.
