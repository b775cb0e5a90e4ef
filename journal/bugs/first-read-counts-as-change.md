# first-read-counts-as-change

**Found by** an independent tester (a model).

**Open.** It was found with logger-field-labels-cached-value. It blocks too much, and leaks nothing.

**How it shows.** A cached value gains a reader's label if a library builds an index in it at first read (JTS's `PreparedGeometry`), or a future in one of its fields gets a list.

**Cause.** `Fingerprint` cannot tell an index from data. `SharedValue.fill` covers only a future that is itself the cached value.

**No fix was tried.** To ignore a nested future's first value would also ignore what a waiter adds to it before the next look. Each future needs a first fingerprint of its own.

**Test.** `LargeAndMemoizedValuesTest.waitingForAFutureInAField` is expected to fail. The index has no test.
