# A topic that was made again lost its first records

**Found by** an independent tester (a model).

**How it showed.** An operator deleted a topic and created it again under a consumer that had read ten records. The consumer went on at offset 10 of the new topic: at once if its handler had been busy, and else after a restart.

**Cause.** A position was known by the topic's name, and both topics begin at leader epoch 0. Kafka deletes a topic's offsets with it, but takes a later commit of the old position for the new topic.

**Fix.** Each offset is committed with its topic's id, as metadata. After each poll, and before any record is handed over, that is compared with the id by which the client fetches. If the brokers confirm another, the partition is read from its first record.

**Not enough.** Keeping the id in memory. A busy handler's commit goes out before the client has heard of the new topic, and the next owner would believe it.

An offset with no such mark stands, as an operator or an earlier release has set it. So does one with another cluster's, since a mirror copies metadata when it translates offsets.

**Cost.** 35 bytes for each committed offset, and a look-up for each partition in each poll. Records of the deleted topic that were polled and not yet handled are dropped with it. A stock client behind a sidecar does what it does on stock brokers.

**Test.** `ChangedTopicsTest`.
