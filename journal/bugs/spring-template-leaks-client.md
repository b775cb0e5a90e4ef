# spring-template-leaks-client

**Found by** an independent tester (a model), in the fix of [spring-redirects-ignored](spring-redirects-ignored.md).

**How it showed.** A controller built a template with a connect timeout for each request. After 100 requests with different timeouts the service had 391 threads,
and garbage collection ended none. With one timeout, each full collection led to one more client.

**Cause.** Each connect timeout got its own guarded client, which was held weakly and never closed. What kept the threads of a dropped one alive was not traced.

**Fix.** That part is undone, as the leak was worse than the bug. All templates share two clients, of which one follows redirects.

A later fix gave each template [its own timeout](spring-client-settings-ignored.md) on one shared client.

**Test.** `TemplatesTest.manyTemplatesShareOneSetOfClients` failed without the fix. It counts clients, not threads.
