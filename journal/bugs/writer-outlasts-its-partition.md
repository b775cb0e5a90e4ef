# writer-outlasts-its-partition

**Found by** an independent tester (a model), by reading.

**How it showed.** A consumer that loses a partition waits 10 s for its calls. Their batches then stayed in the writer with no time limit, and overwrote the newer rows that the next owner had written meanwhile. Nothing would have put those right again.

**Cause.** Nothing told a call's work that its input had been given up.

**Fix.** The consumer marks each call that it drops, on a rebalance or when it goes back. The writer looks at that once it has a connection, and fails such a batch. The call's records in other partitions come again, also if the handler never looks at the stage.

**Cost.** A statement that is already on its way, or a process that was frozen and has yet to learn of the rebalance, can still be late. That takes a version in the row.

**Test.** `BatchWriterTest.aBatchWhoseInputHasGoneToAnotherDoesNotOverwriteThatOnesRows` has a stand-in for the consumer, and `AsyncHandlerTest.theWorkOfCallsThatTheConsumerGivesUpIsUnwanted` one for the writer. No test has both.
