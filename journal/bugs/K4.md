# A record was retried with the bytes that a failed call had written (partly open)

**Found by.** It was a known limit at 175101c. An independent tester (a model) reproduced it.

**How it showed.** `amount=100` was retried as `amount=200`.

**Cause.** The handler had the very arrays that were then parked.

**Fix.** With a dead-letter topic the handler gets copies.

Still open: a letter that is too large for its topic is only a pointer to the record, which may expire. Stopping the partition
instead would undo what the topic is for, and a tool that replays letters would take a piece for a record.

**Cost.** A copy of each record, for such consumers.

**Test.** `FailedRecordTest.aRetryHasTheBytesAndTheTimeThatArrived`. `OpenBugsTest.aLetterThatIsTooLargeLosesItsValue` is expected
to fail.
