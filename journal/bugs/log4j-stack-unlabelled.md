# log4j-stack-unlabelled

**Found by** an independent tester (a model).

**How it showed.** `ThreadContext.push` with a pattern, `setStack` and a key with no value left a faith for the next request's event. `cloneStack` and the MDC's adapter gave one to any reader.

**Cause.** The advice was on some of the methods in front.

**Fix.** It is on the stack itself and on Logback's adapter. Whoever takes the whole stack gains its labels.

**Test.** `LogContextsTest`, the first two.
