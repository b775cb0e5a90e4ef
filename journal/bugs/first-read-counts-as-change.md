# first-read-counts-as-change

**Found by** an independent tester (a model).

**How it showed.** A cached value gained a reader's label if a library built an index in it at first read (JTS's `PreparedGeometry`), or a future in one of its fields got a list. It blocks too much, and leaks nothing.

**Cause.** `Fingerprint` cannot tell an index from data. `SharedValue.fill` covered only a future that is itself the cached value.

**Fix.** A future that is found empty in a value gets a fingerprint of its outcome as that comes. While the outcome has it, it is no change. An outcome that is large or leads to a future is left out, or each future could cost a look at the whole value.

**Cost.** Once there is such a future, completing any costs a look-up.

**Open.** Those outcomes, and the index, for which no fix was tried. A reader that fills a map by a secret makes the same changes as one that builds an index.

**Test.** `LargeAndMemoizedValuesTest.waitingForAFutureInAField` failed without the fix. The two after it show what must still raise. `anIndexThatIsBuiltAtFirstRead` is expected to fail.
