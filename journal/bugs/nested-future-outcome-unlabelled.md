# nested-future-outcome-unlabelled

**Found by** an independent tester (a model).

**How it showed.** A cached public object held an empty future. A request with religion had a thread in no zone complete it with a list that held the faith. A later public request joined it and wrote the faith to a file for ads.

**Cause.** A fix of [first-read-counts-as-change](first-read-counts-as-change.md) took that outcome for no change, and relied on the future's own label. A future that is completed in no zone has only its maker's.

**Fix.** That fix is undone, so the value gains its holders' labels.

**Cost.** Its needless block is open again.

**Open.** An outcome that cannot change, such as a `String`, leaks in this way with or without that fix (K13, K16).

**Test.** `LargeAndMemoizedValuesTest.aFutureInAFieldThatAHolderHasCompletedInNoZone`. It failed without the fix.
