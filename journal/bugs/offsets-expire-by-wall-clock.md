# A clock's jump could expire a group's offsets

**Found by** an independent reviewer (a model), in the manual.

**How it showed.** It was not run. An idle group would begin as a new one, and with `auto.offset.reset=latest` pass over its records.

**Cause.** Kafka drops an idle group's offsets after seven days by the wall clock.

**Fixed in part.** The brokers that pmesh starts keep offsets for 4,000 years. Producers' ids still expire by the wall clock: each start of a client makes a new one, so they cannot be kept.

**Cost.** A group that is never used again stays until an operator deletes it.

**Test.** `PositionTest.noClockCanExpireAnIdleGroupsOffsets` reads the setting from a running broker. No test moves its clock.
