# A copy that was being rewound hid its commits

Found by an independent tester (a model).

**How it showed.** With one standby behind and the new primary's disk lost, 25 acknowledged rows were lost, though the old primary had had them.

**Cause.** A rebuild made a good copy vote as empty until it had caught up, and it confirmed commits meanwhile.

**Fix.** A copy is rewound only once the third has the log past the fork. Otherwise it takes a whole copy aside, which counts from the moment it is in place. A rewound server streams under another name, and so confirms nothing, until it has recovered.

**What was wrong on the way.** Voting with what it once held would only have turned the loss into a shard that never chooses. Counting a rewound copy at once could stall an election, as it may need log that only the dead primary has.

**Cost.** With the third copy down, the old primary needs a whole copy, and writes wait for that.

**Test.** `FailoverTest.oldPrimaryIsNotRewoundWhileOnlyTheNewOneHasItsCommits`. It failed with the whole fix taken out. It passed when only the wait for the third copy was, so it does not show that part alone.
