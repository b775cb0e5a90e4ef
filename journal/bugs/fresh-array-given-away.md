# fresh-array-given-away

**How it showed.** One request encoded a faith with a `ByteBuffer` and added the array to Kafka's `Headers`, or to a Netty buffer. Another read it there and gained no label. c989eea8 had carried it. Found by an independent tester (a model).

**Cause.** The escape analysis had learnt to follow arrays through calls, and dropped the barriers before the point where one escapes. It relied on the next place having a stamp, and plumbing sets none.

**Fix.** What a method returns or gives away at any point is not followed through calls, and so has its barriers again. That costs an entry in the weak table for each such array, and was not timed. The test is `WeakTableTest.whatItsMakerGivesAwayStillDoes`.

Those entries were [most of the pauses](../agent-cost.md#the-second-round). So the stamp was left to the last woven caller, and the bug came back: for an array from a method reference or reflection, and for one in a `ProducerRecord`.
Found by an independent tester (a model). That change was taken back. The test is `aResultHasItsStampHoweverItReachesPlumbing`.

As before, a string, or an array that no barrier wrote, such as that of `getBytes`, had no label in such a place: see [unseen-places](unseen-places.md).
