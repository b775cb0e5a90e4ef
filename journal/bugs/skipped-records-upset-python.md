# Answers with only forbidden records upset stock clients

**Found by** an independent tester (a model).

**How it showed.** librdkafka reported that messages were too large, and KafkaJS fetched the same records without end.

**Cause.** Such answers held empty batches, which only Java's client passes over.

**Fix.** A gap at a batch's end is closed with a transaction marker of no producer's, which all clients pass over.

**Test.** `TruthfulBrokerTest.answersWithOnlyForbiddenRecordsUpsetNoClient`.
