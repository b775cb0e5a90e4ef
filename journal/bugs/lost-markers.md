# lost-markers

**Found by** an independent tester (a model), with a record of clients' requests through crashes of all three brokers.

**How it showed.** With every disk intact, 48 of 288 committed records were never delivered and 48 aborted ones were.

**Cause.** It is in Kafka 4.4.0. `KRaftMetadataCache.getPartitionLeaderEndpoint` gives nothing both for a partition that was deleted and for one
with no leader. `TransactionMarkerChannelManager` takes either for deleted, skips the marker and completes the transaction. The producer's next
marker in that partition then decides both transactions. Our recovery made it likely, since it gives partitions their leaders one by one.

**Fix.** `MarkerHook` makes that method answer "the leader is out of reach" for a partition that exists. Kafka already keeps such markers in a
queue until a leader turns up. A deleted partition is still skipped. Reading Kafka's source showed one other caller, for share groups, which we do not use.

**Not taken.** The finder's first idea was to give `__transaction_state` its leaders last. That mends only the cold start. The test needs no crash of all
brokers: one partition losing its leader at the wrong moment is enough, so the order of recovery is not the cause.

**Cost.** A transaction that wrote such a partition stays open until it has a leader, and its producer cannot start the next. By the source, the coordinator's
sender thread wakes itself on each retry, so it can keep a core busy meanwhile; that was not measured. Brokers of your own have no hook, so the adapter [refuses transactions there](../kafka-only-adapters.md#brokers-with-logins-of-their-own).

**Test.** `LeaderlessTransactionTest.aTransactionDoesNotEndWhileAPartitionThatItWroteHasNoLeader`. Without the hook the reader got `aborted` and not `committed`.
The finder's script lost 0 of 288 in nine crashes, six of them with an empty disk, and again in a later run.
