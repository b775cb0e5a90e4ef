# jul-parameter-read-after-check

**Found by** an independent tester (a model).

**How it showed.** A parameter's `toString` read a faith, and `java.util.logging` wrote it to a log for ads.

**Cause.** The handler formatted the event after the check.

**Fix.** Parameters are turned into text once before the check, as for the other loggers.

**Cost.** In a zone, `toString` runs twice.

**Test.** `LogContextsTest.aParameterThatReadsDataAsItIsFormatted`.
