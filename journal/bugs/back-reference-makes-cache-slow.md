# back-reference-makes-cache-slow

**Found by** an independent tester (a model).

**Open at first.**

**How it shows.** The finder put 10,000 products that point to their catalog into Caffeine in 20 s, against 0.7 s while the look had a bound. With 2,000, a read took 340 µs against 33.

**Cause.** Each value's first look goes through all that it points to, and values share nothing of their looks.

**No fix was tried.** A bound on the look either misses changes, which leaks, or takes a large value as changed by every holder, which labels what was only read.
Values would have to share the fingerprint of a part that they have in common.

**Test.** `LargeAndMemoizedValuesTest.valuesThatPointToOneCatalog` counts the looks, and was expected to fail.

## Fixed

The [barriers](../heap-barriers.md) replaced the fingerprints, so a `put` looks at nothing. The test now counts no looks.
