# skip-cannot-be-found

**Found by** an independent tester (a model), by reading.

**How it showed.** `pmesh audit --reference events-3@250` found nothing once that skip shared a record such as `events-3@100..599`. Nor could a reader work it out. A record is also skipped for a second member's data in it, or for unknown members, whatever its own member chose.

**Cause.** The search compared whole texts, and a range did not say which of its offsets it meant.

**Fix.** A range with gaps ends in a bit for each offset (`OffsetSets`), and the search reads that. A record covers at most 4,096 offsets, since a compacted topic can have millions between two records.

**Cost.** By arithmetic, 84 characters for a batch of 500, and a second record for one such batch in eight.

**Test.** `AuditCellTest.anOffsetIsFoundInTheRangeThatHoldsIt` and `MembersRecordsTest.skipsForConsentShareARecordOfTheAuditThatComesBeforeLaterRecords`.
