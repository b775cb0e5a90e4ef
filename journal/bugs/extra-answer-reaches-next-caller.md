# A second answer went to the next caller

**Found by** an independent tester (a model).

**How it showed.** A program answered a faith twice, and ads got the second answer as public.

**Cause.** An idle connection was used again with bytes waiting on it.

**Fix.** The same as for [an unread body](unread-body-reaches-next-caller.md).

**Test.** `LastingLabelsTest.whatIsLeftOnAConnectionReachesNoLowerRequest`.
