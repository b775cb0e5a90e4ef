# kafka-state-reader-much-slower

**Found by** an independent tester (a model), in the fix for [kafka-late-commit-counts-twice](kafka-late-commit-counts-twice.md).

**How it showed.** A consumer that only read its keyed state fell from 82,169 records a second to 820, on a busy machine. A frozen broker once stalled it for 18.6 s, against 0.4.

**Cause.** Each batch waited for a whole transaction that held nothing but offsets.

**Fix.** Such commits are a second apart, except for a partition's first position and a rewind. Undoing the earlier fix would have brought back double counts.

**Cost.** After a crash, up to a second more of the records that wrote no state come again. The stall behind a frozen broker stays.

**Test.** `LateCommitTest.oneThatOnlyReadsItsStateDoesNotMakeATransactionOfEachBatch` failed without the fix.
