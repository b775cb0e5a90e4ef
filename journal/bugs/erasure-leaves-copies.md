# erasure-leaves-copies

**Found by** an independent reviewer (a model), in the manual.

**How it showed.** After an erasure, consumers still got her records. [The first fix](erased-records-reach-readers.md) covered the topics under `subjects`.

**Second fix.** In a topic with no entry, a record whose label names her alone is hers too: readers skip it, and producers block it. A tombstone still passes, and keyed state there keeps its values, as its keys are nobody's.

**What is left, and why.**

| Copy | Why it stays |
| --- | --- |
| Her bytes on the brokers' disks | Kafka deletes only a partition's oldest records, or by compaction. A key for each member, to be destroyed, would have every reader need the roots for each member |
| A record that names others too, or nobody | It would take their data along |
| Her old records, once she grants anything | Enforcers know who was erased, and not when. A record's time is its writer's to choose, so a new one that keeps an event's time would be lost. To mark those written after her grant would skip for good those of older releases and plain writers |

None of those was built.

**Test.** `ErasedRecordsTest.inATopicWithNoEntryARecordIsHersIfItsLabelNamesHerAlone`. Its last case shows the rest, and is expected to fail.
