# One emptied copy and one rolled back served a weaker label

**Found by** an independent tester (a model). The third had been cut off, and counted as whole.

**Cause.** Doubt needed two disks that had gone back in place. An empty or copied one was not counted.

**Fix.** `Election.lostDisks` counts all three kinds together.

**Cost.** Such a pair now needs a vouch.

**Test.** `RulesTest.twoDisksThatAreLostInAnyWayOutweighAThirdThatRanThroughout` plays all nine pairs, and failed before. The finder's case passes.
