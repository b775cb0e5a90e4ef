# K13: a change deep inside a cached value, or to a memoized one, had no label

It was a limit in the manual.

**Cause.** The look for changes stopped after 512 parts, and a memoized value got none.

**Fix.** The first three levels of a value are looked at whole, however large. Only deeper ones keep the bound. A memoized value is looked at as a cache's is.

**What failed.** No bound at all. From one thread local of Spring's the look reached every bean, and a labelled queue among them, so six tests of the starter were blocked for nothing.

**Not taken.** Counting every large value as changed by each holder. A table that requests only read would gather all their labels.

**Cost.** Each read of a mutable value takes time in proportion to its size. That was not measured.

**Open.** A change below the third level of a large value, inside a future or a library's object with no hash code, and one made after the reader took the value, by code in no zone, or in a copy.
To look inside any library's object would reach connection pools and counters, which change all the time. The others are writes to a field that no read of the cache follows: [K55](K11.md).

**Test.** `LargeAndMemoizedValuesTest`. The open part is `OpenBugsTest.aChangeInsideAFutureInACache`.
