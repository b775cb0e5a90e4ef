# apply-helper-labels-bean

**Found by** an independent tester (a model).

**How it showed.** A Spring controller that called `applyCacheSeconds` labelled itself, and later public requests were blocked.

**Cause.** The first fix of [jdk-writes-taken-for-reads](jdk-writes-taken-for-reads.md) counted each `apply...` as a write.

**Fix.** Only a format's `applyPattern` and `applyLocalizedPattern` are.

**Cost.** None.

**Test.** `PlumbingTest`. It was not run without the fix; the finder's script was.
