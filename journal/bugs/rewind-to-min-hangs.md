# `rewind(Instant.MIN)` stopped the consumer

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** No record came any more, and the future never completed.

**Cause.** The instant overflowed on the consumer's thread, and a failed rewind is tried again before each hand-over.

**Fix.** It is clamped on the caller's thread, where null fails too. A lacking right or an unsupported request fails the future.

**Cost.** None.

**Test.** `PositionTest.aRewindTakesAnyInstant`.
