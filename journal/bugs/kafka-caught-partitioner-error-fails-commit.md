# kafka-caught-partitioner-error-fails-commit

**Found by** an independent tester (a model).

**How it showed.** In a transaction, a handler caught its partitioner's exception, sent under another key, and then read labelled data. The commit failed at each try, and the input was never parked.

**Cause.** The transaction is made again under the higher label, from copies that are taken before each send. The copy of the record that was turned away counted as a failed send.

**Fix.** Such a record is left out. Whatever Kafka's own client throws still fails the commit, since it can throw after it has taken the record.

**Cost.** None.

**Test.** `DecisionTest.aRecordThatThePartitionerTurnedAwayIsNoPartOfTheTransaction`. Both cases failed without the fix.
