# An erased member's tombstone took a stranger's name

**Found by** an independent tester (a model).

**How it showed.** A member was erased, and a handler with dead letters then wrote another member's key. After her grant, that other member's withdrawal kept her key from ads.

**Cause.** A handler that can undo its writes gives each its final label. The tombstones that go with a write got that too.

**Fix.** Such a tombstone gains the handler's categories and no member. It would be written with any record.

**Cost.** None.

**Test.** `ErasedRecordsTest.herTombstoneDoesNotTakeTheMemberWhoseRecordCameNext`.
