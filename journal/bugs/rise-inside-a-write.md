# A write that raised its own zone left the lower label

**Found by** an independent tester (a model).

**How it showed.** `list.addAll(Lists.transform(items, readsAFaith))` put a faith in a list that a public request then read. A priority queue's comparator did the same with the order of its items.

**Cause.** A container was stamped before the call, and again afterwards only if the call was given a function.

**Fix.** A sorted container, and one that is given another's contents, is stamped again if the label rose meanwhile.

**Left.** A reader that races with that call, or a call that throws, still has the lower label.

**Test.** `BirthsTest.aRiseInsideAWriteCountsForThatWrite`.
