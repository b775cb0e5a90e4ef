# K13: a change deep inside a cached value, or to a memoized one, had no label

It was a limit in the manual.

**Cause.** The look for changes stopped after 512 parts, and a memoized value got none.

**Fix.** The first three levels of a value are looked at whole, however large. Only deeper ones keep the bound. A memoized value is looked at as a cache's is.

**What failed.** No bound at all. From one thread local of Spring's the look reached every bean, and a labelled queue among them, so six tests of the starter were blocked for nothing.

**Not taken.** Counting every large value as changed by each holder. A table that requests only read would gather all their labels.

**Cost.** Each read of a mutable value takes time in proportion to its size. That was not measured.

## Futures, libraries' objects and depth

**Fix.** The look has no bound now. What broke the first try was the labelled queue, which raised whoever walked it. Concurrent queues have a label of their own, and are no longer opened.
A future is opened by its field, since `get` would raise the looker. A library's object with no hash code is opened unless it is machinery: closeable, or with a volatile field or a concurrent part.

To get its value is no change of a future's. Otherwise a request that waits for a public entry and then reads a faith would label the entry. So the first look at the value is taken just before
the future completes. If that is missed in a race, the completion counts as a change, which only labels too much.

**Cost.** A value that refers to a service is looked through as far as the application's own objects go. A library's object that fills a field at first use counts as changed. Neither was timed.

**Test.** `LargeAndMemoizedValuesTest`.

## Given up at first

A change after the reader has taken the value. The reader then has a plain reference, and calls nothing that the agent could advise: this is [K55](K11.md). The only moment left is each of its sends,
which would have to look through every value that the request ever took. A change by code in no zone has no label to give. A change inside machinery cannot be told from that machinery's own work.
The test is `OpenBugsTest.aChangeAfterTheReaderHasTakenTheValue`.

## Fixed

The [barriers](../heap-barriers.md) replaced the look at values. The change is stamped where it is made, and raises whoever reads that part. The test named above now passes.
