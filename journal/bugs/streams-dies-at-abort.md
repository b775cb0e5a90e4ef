# Kafka Streams shut down at a commit that its label had outgrown

**Found by** an independent tester (a model).

**How it showed.** With `exactly_once_v2`, one faith among public records, or a restart of the sidecar, put Streams in `ERROR` for good.

**Cause.** The sidecar said that the transaction was abortable. Streams owns its commits, and takes that for fatal.

**Fix.** A producer with the client id of a Streams thread is told that it is fenced. Streams then makes a new one, and does the work again.

**Cost.** A rebalance for each such commit.

**Test.** `StockKafkaClientsTest.kafkaStreamsGoesOnAfterACommitThatItsLabelHasOutgrown`.
