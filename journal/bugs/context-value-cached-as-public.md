# context-value-cached-as-public

**Found by** an independent tester (a model).

**How it showed.** `computeIfAbsent(key, k -> CONTEXT_KEY.get())` gave one request's faith to the next, with no label.

**Cause.** Four rules ask whether code has read anything. Only that for initialisers was told of a call that gives the request's own data.

**Fix.** Such a call raises the one count that all four use, and `Initialisation.feed` is gone. A `ScopedValue` and a library's static `current()` count too.

**Its cost.** None that shows.

**Test.** `PreloadedTest.aValueFromTheRequestsContext`.
