# rewound-standby-stays-behind (open)

**Found by** `RebuildTest`, once, in a full run at cef6dbc6 on a crowded machine. The keepers' code was that of 98179f1a.

**How it showed.** A deposed primary was rewound and followed the new one, which was idle. For the 47 s until the test gave up, its keeper never logged "Caught up", so it did not count as serving. Nothing was lost.

**What the logs have.** The rewind had brought all of the log, to 0/141A088. The server began to stream from 0/1400000 on the right timeline, and again 0.7 s later, when the keeper changed its settings. The primary listed it as a standby. The keeper's ledger was `IN_USE`, so `Replica.watch` had run.

**Cause.** Not known. One of that method's three conditions stayed false: the receiver's timeline, the replay being in the last era, or the received position having reached the one that the primary's beats name. None of them is logged, which is the first thing to change.
