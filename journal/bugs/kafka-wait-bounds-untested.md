# kafka-wait-bounds-untested

**Found by** a review of the tests for [kafka-async-stage-loses-outputs](kafka-async-stage-loses-outputs.md).

**How it showed.** `SharedPoolTest` passed with one extension of the wait in place of four, and with a thousandth of the horizon. One case's `ended` parameter changed nothing.

**Cause.** The horizon had grown by one limit, so that case no longer needed an extension.

**Fix.** The parameter is gone. Two new cases note ends ahead of the clock, in a record of their own, so the machine's speed does not matter.

**Cost.** None.

**Test.** `tasksCountThatWereHandedOnUpToOneLimitAfterTheCall` and `laterOnesCountFourTimesIfOneOfTheCallsOwnHasSince` failed with those two changes.
