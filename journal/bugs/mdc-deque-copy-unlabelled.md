# mdc-deque-copy-unlabelled

**Found by** an independent tester (a model).

**How it showed.** A request left a faith with `MDC.pushByKey`. The next one took it from the adapter's `getCopyOfDequeByKey`, and logged it for ads. A lead that the adapter's `get` leaks did not hold, for Logback's or SLF4J's own.

**Cause.** That method had no advice. Nor had Logback's `getKeys`, or the stacks of other adapters.

**Fix.** They have now. Log4j's adapter for SLF4J has the same advice, and no test.

**Cost.** A look-up for each value.

**Test.** `LogContextsTest.theStacksAndKeysOfAnMdcAdapterRaiseTheReader`. It failed without the fix.
