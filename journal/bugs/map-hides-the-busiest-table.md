# map-hides-the-busiest-table

**Found by** an independent tester (a model).

**How it showed.** Sixty tables had one block each, and `faiths`, with all the allowed writes, was inside "+53 tables", which did not open. With it came small faults: a consent record was exported with "(no valid label)", names had no suggestions and no qualifier, long ones were cut to the same beginning, a reload lost the filter, the audit had no way back and no `now`, tables ended at 200 rows, two tabs were off a phone's screen, and full green bars stood around a withdrawal that waited.

**Cause.** Names were ranked by blocks first.

**Fix.** The map takes the most blocked and the busiest in turns, and a folded node lists its names. The small faults are mended too.

**Test.** `ManyNamesTest`, `ConsentAnswersTest`. The export's empty label has no test.
