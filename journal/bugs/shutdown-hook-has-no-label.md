# shutdown-hook-has-no-label

**Found by** an independent tester (a model).

**How it showed.** A shutdown hook, and a `Cleaner`'s action, that a request with religion registered wrote the faith to a file for ads.

**Cause.** The JDK starts or runs them, long after the request.

**Fix.** Both get the label of the code that registers them, and no zone.

**What went wrong.** The JDK calls `Cleaner.register` to make each call site, so linking that advice overflowed the stack. `Bridge` now makes its call sites beforehand.
And `java.util.logging` adds a hook as it starts, which the first look for a zone needs, so the advice first asks who calls.

**Test.** `LibraryCallbacksTest.aShutdownHookAndACleanerKeepTheLabel`.
