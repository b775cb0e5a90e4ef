# A standby that had stopped could not rejoin once the other standby failed

**Found by** an independent tester (a model), who stopped a standby, killed the other 5 s later, and started the first. Nothing served.

**Cause.** A copy that stops names one peer as its heir, who later confirms its disk. It took whichever answered first.

**Fix.** It names its primary, if that answers. The other standby was never of use: a second after the stop, that one has promised to hold no election without the primary.

**Not taken.** Letting either peer confirm, which the test of the open bug had asked for. It is unsound: one life is confirmed by the first peer and serves, the disk goes back, and the second peer, who never met that life, confirms again.

**Left.** Brokers have no such primary, so one whose heir fails while it is stopped still waits for the third. That is [K43](K43.md).

**Cost.** A stop waits up to 2 s more if the primary is silent.

**Test.** `OrderlyStopsTest.standbyRejoinsThoughTheOtherFailedAfterItLeft`, seen to fail without the fix. Without it, the outcome is a race.
