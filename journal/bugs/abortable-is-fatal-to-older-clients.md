# Older Kafka clients could not abort after a refused commit

**Found by** an independent tester (a model).

**How it showed.** Kafka's client 3.4.1 took the sidecar's error for a fatal one.

**Cause.** `TRANSACTION_ABORTABLE` came with version 4 of `EndTxn`.

**Fix.** Earlier versions get `UNKNOWN_PRODUCER_ID`, after which those clients abort and take a new epoch.

**Test.** `TruthfulBrokerTest.theNextSidecarTellsHowATransactionReallyEnded`.
