# The last step of adopting failed with a misleading error

**Found by** an independent tester (a model).

**How it showed.** The manual said to take `observe` out and apply. With the name still under a `never`'s `except`, that gave "unknown declassifier 'ads'".

**Fix.** The error and the manual say to take the name out too.

**Test.** `ObservingTest.neverCountsAnObserverOfItsPurposeAndAnyService`.
