# Kafka Streams cannot purge its repartition topics

**Found by** an independent tester (a model).

**How it shows.** At each purge, Streams behind a sidecar logs `TOPIC_AUTHORIZATION_FAILED`. Its results are exact, and the topic shrinks only by its retention.

**Cause.** Services have no `DELETE` on any topic.

**Open.** No fix was tried. That right would let any service delete the topic, or records that another group has yet to read, and the policy does not say which topics are one application's own.

| Weighed, not built | Why not |
| --- | --- |
| The brokers allow only `DeleteRecords`, on topics named `SERVICE-*-repartition` | A name would give the right to destroy acknowledged records: `ads` could purge what `ads-eu` has yet to read. It also misses every application whose id is not its service's name. |
| The sidecar answers that it has purged | That is a guessed outcome, and a topic with no retention would fill its disk in silence. |

**Test.** `SameOutcomesTest.onlyAnOperatorCanPurgeATopic`, which is expected to fail.
