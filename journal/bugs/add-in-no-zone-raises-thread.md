# add-in-no-zone-raises-thread

**Found by** an independent tester (a model).

**How it showed.** `notes.add(x)` after a scope gave its thread the list's label.

**Cause.** The weaver judged whether a result is used by the next instruction. In a method that opens a scope, that was another barrier.

**Fix.** Each step remembers the instruction that first followed it.

**Its cost.** None.

**Test.** `PreloadedTest.toAddInNoZoneIsNoRead`.
