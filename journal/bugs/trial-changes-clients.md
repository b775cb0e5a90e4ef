# trial-changes-clients

**Found by** an independent tester (a model), who read the code and wrote the case as a test.

**How it showed.** On trial, a `RestClient` sent nothing of an upload until it had all of it in memory. And a connection from a data source with no pool could not be cast to `PGConnection`.

**Cause.** With any interceptor, Spring buffers each request's body. The proxy of a connection had only JDBC's interface.

**Fix.** An initializer marks the request, and the agent watches its `execute`. To wrap the request factory would break code that casts it, and miss one that is set later. The proxies of connections and statements have all public interfaces of what they stand for.

**Tests.** `TrialTest.anUploadIsNotHeldInMemory` and `aConnectionKeepsItsDriversInterfaces`, which failed without it.
