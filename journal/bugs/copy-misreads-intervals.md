# copy-misreads-intervals

**Found by** an independent tester (a model).

**How it showed.** The engine's `COPY` stored `30` in an `interval day` as zero, and reported success.

**Cause.** A parameter is read without its column's modifier, so as seconds, and then cut to the unit.

**Fix.** Values for such columns and their arrays go through `json_to_record`, which gives the input function the modifier as `COPY` does. A cast of a parameter does not.

**Cost.** Those tables load row by row.

**Test.** `RareInputTest.copyReadsABareNumberInItsColumnsUnit`.
