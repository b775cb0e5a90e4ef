# spring-client-timeouts-lost, spring-client-redirect-null, spring-template-builder

**Found by** an independent tester (a model), in the starter that 3a39c74 added.

**How they showed.** With the starter, a call to a stuck server hung in spite of its read timeout, a redirect gave null as a success, and a template from Boot's builder was not guarded and could not connect.

**Cause.** The starter put a bare request factory in place of Boot's, and only on the beans that it knew.

**Fix.** The guarded client takes Boot's connect timeout, read timeout and choice of redirects. A template keeps the read timeout of the factory that it had.
On Boot 4 the starter supplies the builder of factories, which `RestTemplateBuilder` uses.

**Cost.** None. A connect timeout that is set on one template alone is [still not kept](spring-client-settings-ignored.md). None of this was run on Boot 3.

**Tests.** `ServicesTest.clientsKeepBootsTimeoutAndATemplateItsOwn`, `clientsFollowRedirectsUnlessBootIsToldNotTo` and `andATemplateFromBootsBuilder`.
