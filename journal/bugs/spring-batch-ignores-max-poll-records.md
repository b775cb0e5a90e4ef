# spring-batch-ignores-max-poll-records

**Found by** an independent tester (a model).

**How it showed.** A batch `@KafkaListener` with `max-poll-records=10` got lists of 500. When such a call outlasted `max.poll.interval.ms`, the group dropped the member, and the same batch came for ever.

**Cause.** In Spring a batch is one poll. A guarded consumer gathers one over several polls, and the starter always asked it for 500.

**Fix.** The size is the listener's `max.poll.records`, or else Kafka's default of 500. A value that a `ListenerCustomizer` sets still bounds only the polls.

**Cost.** None.

**Test.** `ListenersTest.aBatchIsNoLargerThanMaxPollRecords`, for Boot's property and the listener's own. It failed without the fix.
