# other-label-hides-past

**Found by** an independent tester (a model).

**How it showed.** Code left a zone with religion and wrote a variable to a file for ads. That passed if the code also held a harmless label in no zone.

**Cause.** `Exits.writer` and `Logs.author` looked at the past only if the thread had no label. A thread that kept a label also lost sight of its earlier past.

**Fix.** `Exits.formerHolder` stands for both labels, and is asked first. `Scope.pastLabel` includes the thread's past under a kept scope.

**Cost.** A look at the stack for each write by such code.

**Test.** The two `DoesNotHideItsPast` cases of `AfterTheScopeTest`. The logs' side has no test of its own.
