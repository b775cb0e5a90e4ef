# A barred consumer logged a warning each second

**Found by** an independent tester (a model).

**How it showed.** A consumer of a topic that [the brokers keep from it](K49.md) logged Kafka's "Not authorized to read from partition" for each partition, about once a second and for ever.

**Cause.** It asked again after half a second, and Kafka's client logs each denial.

**Fix.** If the policy agrees with the denial, the partition rests until the next version, or for a minute. The minute is for ACLs that change with no new version. If the ACLs only lag behind the policy, it asks as often as before.

**Cost.** None for a permitted consumer.

**Test.** `ClosedTopicsTest.aBarredConsumerDoesNotAskAgainAndAgain`.
