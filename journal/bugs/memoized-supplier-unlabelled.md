# memoized-supplier-unlabelled

**Found by** an independent tester (a model).

**How it showed.** `orElseGet(memo)` and `supplyAsync(memo)` dropped a memoized faith's label.

**Cause.** A memoizer's barriers are at its callers, and the JDK has none.

**Fix.** Code with no barriers is passed a woven `memo::get` in the memoizer's place. Advice inside Guava's was rejected, since the agent itself is found through one.

**Its cost.** Such code gets another object than was passed.

**Test.** `HoldersTest.aMemoizerThatTheJdkCalls`.
