# A retry landed in another partition than its record

**Found by** an independent tester (a model).

**How it showed.** A Python producer placed keys by its own hash. Their retries were counted in another partition's state, so 7 of 12 counts were wrong.

**Cause.** A retry was sent with no partition, and Java's hash chose anew.

**Fix.** It goes to its record's partition number. If the retry topic has no such partition, a consumer with keyed state keeps the record and logs why. One with no state may use a smaller topic, as before.

**Test.** `FailedRecordTest.aRetryComesInThePartitionOfItsRecord` and `withKeyedStateARetryWaitsForItsPartitionToExist`.
