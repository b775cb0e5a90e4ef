# order-of-use-unlabelled

**Found by** reading, with [eviction-unlabelled](eviction-unlabelled.md).

**How it showed.** A request looked a faith up in a `LinkedHashMap` that is ordered by access. A public request then listed the keys, found that faith last, and had no label.

**Cause.** `get` counted as a read, and in such a map it is also a write.

**Fix.** A look by key that may move the entry stamps the map for those who list its keys. Looks by key, counts and stores gain nothing from that.

An independent tester (a model) found two faults in the first fix. `size()` read that stamp, so a cache that is bounded by hand blocked each public store (cache-hit-labels-size): the order is now a part of its own.
And it followed only the JDK's wrappers (wrapped-order-and-phase-unlabelled): it now follows any that has the map in a field.

**Left,** under [unseen-places](unseen-places.md): a look by a framework that gets the map by a call, as a `ForwardingMap` does, or through a function or reflection.

**Cost.** Each read of such a map by woven code takes the slow path. A read of any other container has one more test of its class.

**Test.** `BoundedMapsTest.theOrderOfUseHasTheLabelsOfThoseWhoLookedAKeyUp` failed without the fix.
