# A node that was stopped again while it started waited for the third

**Found by** an independent tester (a model), on a broker. Keepers had it too.

**Cause.** A start deleted the farewell at once, and only a node that had come to serve wrote another.

**Fix.** The file goes only once a stop would replace it. A node whose heir has confirmed its disk writes a new one at any step of its start. A stale file is harmless, since the heir knows which life it met last.

**A wrong guess.** Adding the hook right after the file was taken still failed: the file was deleted first and parsed afterwards, and loading the parser took most of a second.

**Cost.** None.

**Tests.** The brokers' `RejoiningTest` and `OrderlyStopsTest.standbyRejoinsThoughItIsStoppedAgainAsItStarts`, both seen to fail without the fix.
