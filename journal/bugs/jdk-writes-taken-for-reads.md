# jdk-writes-taken-for-reads

**Found by** an independent tester (a model), among 76 new ordinary leaks, of which 65 were caught.

**How it showed.** A labelled request gave a shared `MessageFormat` or `DecimalFormat` a pattern, or counted a latch down. A public one read that with no label. A third case is [order-of-use-unlabelled](order-of-use-unlabelled.md).

**Cause.** Every method named `apply...` was taken for a function's. Of the JDK's counting plumbing, only a semaphore was a place.

**Fix.** `applyPattern` and `applyLocalizedPattern` are writes. A scan of the JDK's public classes with state, for void or fluent methods with such a verb, found no other that keeps a text, but for `parseDefaulting` of a formatter's builder.
A zone that comes to a latch or phaser stamps it, for those who ask for its numbers.

**What failed.** To count each `apply...` as a write. A Spring controller that called `applyCacheSeconds` then labelled itself, as an independent tester (a model) showed (apply-helper-labels-bean).

**Not taken.** To label whoever only waits: each request that waits for a warm-up would gain its label.

**Cost.** A phaser that counts requests in flight passes their labels to those who use its answers, as an atomic counter does. A format that a pool's thread keeps, and that each request gives a pattern, passes labels from one request to the next, as with any setter.

**The other seven misses** are of the kinds in [unseen-places](unseen-places.md). One is mended: a nested builder of protobuf's own messages now leads to those around it.
At first that missed the code of protoc 3 and stopped after two levels, and a phaser told its phase by `register` and `isTerminated`, as an independent tester (a model) showed (nested-builder-still-leaks). No fix was built for these:

| Miss | Why it stays |
| --- | --- |
| A singleton that is registered with a bean factory, or a text with a message source, and then asked of the context | A context could lead to its factory. But `autowireBean` counts as a write, so one labelled call would raise all who ask the context for anything |
| The name of a cache that `getCache` made | `@Cacheable` makes caches in whichever request comes first. A job that lists and clears them would gain that label, and give it to every cache |
| The calendar of a shared date format after `parse` | Each later `format` would be raised, though it overwrites that calendar |
| A shared iterator's position | Each step of a labelled loop would be a write, and an iterator shares its collection's stamp |
| When a task in a scheduled pool's queue is due | A future has only the label of its outcome, so that a monitor may walk over a pool's queue |

**Tests.** `OpenBugsTest` has the first and the iterator as expected failures. `PlumbingTest.aFormatKeepsThePatternThatIsAppliedToIt` and `aLatchCountsThoseWhoCame`. The finder's script failed without the fix and passes with it.
