# A jump of the wardens' clocks deleted the audit

**Found by** an independent tester (a model), with a drill that puts all three wardens 401 days ahead for 3 s.

**How it showed.** 1,357 of 3,816 records were gone, and `pmesh status` passed.

**Cause.** Upkeep deleted every closed segment that the wall clock called old, twice a second and with no word.

**Fix.** `Ages` counts the time for which a warden has run, by its monotonic clock, and keeps that on disk with the count at which each segment closed.
A segment goes only when that count and the wall clock agree, one in each round, with a line in the log. A segment's day is counted in the same way.

Repair had the same fault. It passed over records that the asker's clock called expired, and never asked for them again. Now both wardens' clocks must agree, and a
warden whose clock comes back by over an hour sweeps its peers anew.

**Not taken.**

- *Refusing to delete for a while after a jump.* A clock that is wrong from the start makes no jump.
- *Asking the other wardens.* They share the time server.
- *Repair by what was deleted here, with no clock.* An empty warden would copy all that its peers have, and keep it for another 400 days. With one replacement a year, no record would ever go.

**Cost.** Records stay longer by the warden's time down. Those that are there at the upgrade, or that a new warden copies, stay for a whole retention from then. One synced write a minute, of 16 bytes for each hour of retention at most.

**Test.** `RetentionTest`, and `RepairTest.whatWasPassedOverWhileTheClockWasAheadIsFetchedAfterAll`.

## Other things that trusted a wall clock

| Where | What became of it |
| --- | --- |
| Kafka's retention, which a jump of a week would have emptied every topic by | `RetentionClock` follows the wall clock at twice real time at most, also across restarts (`RetentionClockTest`). An age for each segment would have needed a hook at each roll. |
| Kafka's expiry of idle groups' offsets and producers' ids | Unchanged. |
| A holder's lease | [A third clock](../lease-clock.md). |
| A commit's deadline and a primary's lease in PostgreSQL | Unchanged, and now both in the manual. SQL has no monotonic clock. |
| Terms, epochs and versions that jump to the time of day | They only need to rise, and take the higher of the clock and what is known. |
| Restore tokens | They are pruned by count. |
