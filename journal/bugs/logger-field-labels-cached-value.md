# logger-field-labels-cached-value

**Found by** an independent tester (a model).

**How it showed.** A cached object with a logger in a field gained a reader's label whenever any class made its logger.

**Cause.** `Fingerprint` took Logback's logger for plain data, and went from it through every logger of the process.

**Fix.** Loggers of SLF4J, Log4j, Commons Logging and JBoss Logging are not opened. The finder's idea, to skip `transient` fields and classes with `synchronized` methods,
was not taken: holders of data have those too, and their changes would lose their labels. The other two cases of the find are open, as [first-read-counts-as-change](first-read-counts-as-change.md).

**Test.** `LargeAndMemoizedValuesTest.aLoggerIsNoPartOfAValue`. It failed without the fix. The logger's case of the finder's script passes.
