# A clock's jump could expire a group's offsets

**Found by** an independent reviewer (a model), in the manual.

**How it showed.** It was not run. An idle group would begin as a new one, and with `auto.offset.reset=latest` pass over its records.

**Cause.** Kafka drops an idle group's offsets after seven days by the wall clock.

**Fix.** The brokers that pmesh starts keep offsets for 4,000 years. Producers' ids cannot be kept for good, since each start of a client makes a new one. They and transactional ids now expire by the retention clock.
Before that, a jump dropped an id, and its producer's retry was stored a second time. The wall clock still times a transaction out, which aborts it and tells its producer.

**Cost.** A group that is never used again stays until an operator deletes it.

**Test.** `PositionTest.noClockCanExpireAnIdleGroupsOffsets` reads the setting from a running broker. `RetentionClockTest.aJumpOfTheWallClockDoesNotMakeARetryANewRecord` moves a log's clock. For transactional ids, only the edit's match is checked, at each start.
