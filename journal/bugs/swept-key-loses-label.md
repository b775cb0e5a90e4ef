# A sweep of a map's stamps dropped a label

**Found by** an independent tester (a model), in the fix for [removed-keys-fill-heap](removed-keys-fill-heap.md).

**How it showed.** Ads learnt which entry of a cache a labelled request had removed.

**Cause.** A public `computeIfAbsent` was raised by the key's own stamp before it added the key, and so passed for a labelled writer.

**Fix.** A stamp that raises a reader stays.

**Cost.** Such stamps count toward a map's 100,000.

**Test.** `ChurnTest`. The finder's script failed without the fix, and the test was not run without it.
