# With no reset, an added partition stopped a consumer

**Found by** an independent tester (a model).

**How it showed.** Under `auto.offset.reset=none`, a partition with no offset stopped all of a consumer's partitions: one that an operator had added, or that of an unused retry topic.

**Cause.** Whether the group was new was asked only for `latest` and `by_duration`.

**Fix.** It is asked for `none` too. Only a new group waits for an offset.

**Test.** `ChangedTopicsTest.withNoResetOnlyANewGroupWaitsForAnOffset`.
