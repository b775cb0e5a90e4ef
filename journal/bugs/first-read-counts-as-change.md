# first-read-counts-as-change

**Found by** an independent tester (a model).

**How it showed.** A cached value gained a reader's label if a library built an index in it at first read (JTS's `PreparedGeometry`), or a future in one of its fields got a list. It blocks too much, and leaks nothing.

**Cause.** `Fingerprint` cannot tell an index from data. `SharedValue.fill` covers only a future that is itself the cached value.

**What failed.** Taking the first outcome of a future in a field for no change. That [leaked](nested-future-outcome-unlabelled.md), and was undone.

**Open at first.** Both cases. No fix was tried for the index: a reader that fills a map by a secret makes the same changes as one that builds an index.

**Test.** `LargeAndMemoizedValuesTest.waitingForAFutureInAField` and `anIndexThatIsBuiltAtFirstRead` were expected to fail.

## Fixed

The [barriers](../heap-barriers.md) replaced the fingerprints. An index that is filled behind a test of its field has only the label of what that code reads. Both tests now pass.
