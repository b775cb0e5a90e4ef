# hung-primary-votes-with-old-disk

**Found by** an independent tester (a model), in the fix for [wholly-frozen-standbys-need-vouch](wholly-frozen-standbys-need-vouch.md).

**How it shows.** A row is confirmed by one standby, which then freezes. The primary's server hangs, and its files go back in place while its keeper runs on. It and the other standby choose a primary, and the row is lost.

**Cause.** A server that only hung kept its vote, unless its log ended before what its keeper had seen replayed. A primary replays nothing, so that check always passed.

**Fix.** Only a standby keeps its vote. A primary's disk is in doubt after any error.

**What was left.** [hung-standby-keeps-vote](hung-standby-keeps-vote.md).

**Test.** `HungPrimaryTest`.
