# A transactional consumer's death stalled its readers for a minute

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** After a kill, a reader of the outputs got nothing for 60 s.

**Cause.** The open transaction stayed for Kafka's default timeout.

**Fix.** The default is 10 s, and the script measured that. Alone this would keep a record that needs longer from ever committing,
so after a single record is overdue twice the producer gets 60 s. Shortening it only for consumers was dropped: it takes a new
client, which would unseat a rival that has the id.

**Cost.** An application's own transaction of over 10 s needs the setting. A slow record is handled three times, and that
producer's death then stalls readers for 60 s again.

**Test.** `OverdueTransactionTest.aTransactionTimesOutAfterTenSecondsUnlessARecordNeedsLonger`.
