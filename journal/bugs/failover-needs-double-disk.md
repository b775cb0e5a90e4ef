# An old primary could not return without room for its data twice

**Found by** an independent tester (a model). On a volume that was 77% full, it tried 12 whole copies in 75 s. No release had this bug.

**Cause.** The fix of [rewind-outlasts-log](rewind-outlasts-log.md) prefers a copy where the log is long, and never asked whether one fits.

**Fix.** With less free space than the primary's data and log, it rewinds.

**Cost.** Such a rewind can take longer than a copy. A copy that cannot be rewound still needs the room: that is rebuild-needs-double-disk.

**Test.** `RewindsTest.orWhereACopyWouldNotFit`, whose third argument is new, so it could not run on the old code. In the finder's case the old primary is now a standby after 7 s.
