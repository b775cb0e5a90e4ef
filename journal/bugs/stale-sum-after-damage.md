# After damage, a segment's old sum answered for a shorter span

**Found by** an independent tester (a model). With one sector zeroed and repaired, `audit flows --until` counted later flows, and exited 0.

**Cause.** The new index had a shorter range of times, by which the sum of the whole old segment seemed to lie inside the span.

**Fix.** Indexing again drops the sum, and its file is emptied and synced before the new index is written. Deleting it would not do, as the
folder is not synced.

**Cost.** The sum is made again. One that went stale under 0.1.0 stays so until its `.sum` file is deleted.

**Test.** `FlowScanTest.theSumOfASegmentThatLostItsEndIsNotUsedForWhatIsLeft`.
