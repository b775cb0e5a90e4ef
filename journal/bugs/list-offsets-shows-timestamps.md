# A search by time told of forbidden records

**Found by** an independent tester (a model).

**How it showed.** Ads learnt the offset and timestamp of each faith through `offsetsForTimes`.

**Cause.** `ListOffsets` was passed on as holding no record.

**Fix.** `TimeSearch` reads on from the broker's find, with the screening of a fetch, to the first permitted record. The program gains that record's label. To change only the timestamp would not do, as a search by halves finds it from the offsets.

**Cost.** A search reads and audits the forbidden records that it passes, for at most a minute.

**Test.** `TruthfulBrokerTest.aSearchByTimeFindsOnlyPermittedRecords`.
