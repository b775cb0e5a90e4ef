# Forwarded headers used up the next consumer's retries

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** Stage 2 parked a record at its first failure. A retry also had a new timestamp.

**Cause.** The headers were trusted on any topic.

**Fix.** They count only on the consumer's retry topic. The first timestamp travels in a header and is put back for the handler.
Giving it to the letter itself could have made that expire at once.

**Cost.** One more header on each letter.

**Test.** `FailedRecordTest.headersThatAnEarlierStageForwardedUseUpNoRetry` and `aRetryHasTheBytesAndTheTimeThatArrived`.
