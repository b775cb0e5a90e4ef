# After `up` was killed, `down` found nothing

Found by an independent tester (a model).

**How it showed.** The nodes ran on, and `down` said that nothing runs.

**Cause.** `processes.json` was written at the very end.

**Fix.** It is written as each node starts.

**Cost.** None.

**Test.** `OrderlyStopTest.downFindsTheNodesOfAnUpThatWasKilled`.
