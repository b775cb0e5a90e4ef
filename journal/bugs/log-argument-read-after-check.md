# log-argument-read-after-check

**Found by** an independent tester (a model).

**How it showed.** A monitor in no zone logged a queue of faiths as an argument, and an `AsyncAppender` wrote them to a log for ads.

**Cause.** Arguments were turned into text before the check only in a zone. Elsewhere the label came after it.

**Fix.** They are in no zone too, in all three libraries.

**Cost.** An event in no zone is formatted on its own thread, and some twice.

**Test.** `LogContextsTest.anArgumentThatReadsDataInNoZone`. It failed without the fix.
