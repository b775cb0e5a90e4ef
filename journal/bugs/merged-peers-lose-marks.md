# merged-peers-lose-marks

**Found by** an independent tester (a model).

**How it showed.** A cache's server had an entry of its own, and was sent a faith. One prefix then took that entry's place. The other servers under it still gave public data, even after further sends.

**Cause.** The old mark told the sender that all readers knew, but readers matched it only with the one name.

**Fix.** A peer also has the marks of each former entry that its present one has taken over.

**Test.** `PeerLabelsTest.peersThatAPrefixHasBroughtTogetherShareTheirEarlierMarks`, seen to fail before.
