# A trigger could turn a conflict into a public value

**Found by** an independent tester (a model).

**How it showed.** A trigger inserted into another table, caught `unique_violation`, and noted that in its row. Ads read which keys had been inserted under religion. One with `SKIP LOCKED` ran with no lock label too.

**Cause.** The label of a conflict goes with the error, which never reached the guard.

**Fix.** A trigger is refused if it has `SKIP LOCKED`, or catches errors and also writes or locks rows. To count the written table as read would miss foreign keys and locks.

**Test.** `EffectsTest.whatCannotBeFollowedStopsOnlyTheWritesThatFireIt`.
