# jdk-writes-taken-for-reads

**Found by** an independent tester (a model), among 76 new ordinary leaks, of which 65 were caught.

**How it showed.** A labelled request gave a shared `MessageFormat` or `DecimalFormat` a pattern, or counted a latch down. A public one read that with no label. A third case is [order-of-use-unlabelled](order-of-use-unlabelled.md).

**Cause.** Every method named `apply...` was taken for a function's. Of the JDK's counting plumbing, only a semaphore was a place.

**Fix.** Only `apply`, `applyAs...` and `applyTo` pass on. A scan of the JDK's public classes with state, for void or fluent methods with such a verb, found no other that keeps a text, but for `parseDefaulting` of a formatter's builder.
A zone that comes to a latch or phaser stamps it, for those who ask for its numbers.

**Not taken.** To label whoever only waits: each request that waits for a warm-up would gain its label.

**Cost.** A framework's void `applyDefaults` and the like now count as writes.

**Tests.** `PlumbingTest.aFormatKeepsThePatternThatIsAppliedToIt` and `aLatchCountsThoseWhoCame`. The finder's script failed without the fix and passes with it.
