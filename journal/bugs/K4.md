# A record was retried with the bytes that a failed call had written

**Found by.** It was a known limit at 175101c. An independent tester (a model) reproduced it.

**How it showed.** `amount=100` was retried as `amount=200`.

**Cause.** The handler had the very arrays that were then parked.

**Fix.** With a dead-letter topic the handler gets copies.

A letter that was too large for its topic was only a pointer to the record, which may expire. Now the record's bytes come before that pointer, in pieces that are halved until they fit.
They are in a header of further pointers, so a tool that replays letters takes none for a record. Stopping the partition instead would undo what the topic is for.

**Cost.** A copy of each record, for such consumers. A reader of dead letters sees several pointers for one record.

**Test.** `FailedRecordTest.aRetryHasTheBytesAndTheTimeThatArrived`, and `FailedOutputTest.aRecordNearTheLimitIsParkedWholeAndOneOverItInPieces`, which replaces the expected failure.
