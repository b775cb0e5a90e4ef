# One slow clock used up the wardens' open files

**Found by** an independent tester (a model). With one enforcer two days behind, each warden opened four more files a second, until no block could be recorded.

**Cause.** A segment was closed once its oldest record was a day old by its writer's clock, so at every turn of upkeep. Copying old records
to an empty disk did the same.

**Fix.** A segment's day counts from when this warden first saw it in use.

**Left.** Closed segments still keep two files open each, which is about 800 for 400 days of a quiet cell.

**Cost.** None. **Test.** `BatchStoreTest.aSegmentLastsADayByTheWardensClockWhateverItsWritersSay`.
