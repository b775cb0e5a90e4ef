# large-cached-value-is-slow

**Found by** an independent tester (a model), on the fix for [K13](K13.md).

**How it showed.** A read of a cached map of 100,000 beans took 130 ms, where it had taken 0.4.

**Cause.** The fix looks through all of a large value at each read.

**Fix.** Past 10,000 parts, `SharedValue` puts the look off while the reader already has every label that it could find. The holders that end meanwhile are remembered for the next look.

**Cost.** A change between two such looks counts as that of all who held the value in between. Where readers with and without a label take turns, each turn still costs a look:
the leak was worse, so the fix of K13 stays.

**Test.** `LargeAndMemoizedValuesTest.aLargeValueIsLookedAtOnlyWhenThatCouldRaiseTheReader`, which counts looks. That failed without the fix. The finder's script was not run again.
