# spring-client-settings-ignored (open, rank 3)

**Found by** a developer (a model), in the search for more of [spring-redirects-ignored](spring-redirects-ignored.md).

**How it shows.** A template with `InetAddressFilter.none()` still reaches a declared origin. By reading, Boot's SSL bundle and cookie handling are dropped too:
a server outside the mesh is verified with the JVM's default trust, and no cookie is kept. Labels are checked as ever, and only declared origins can be reached.
A connect timeout that is set on one template is ignored too: that of `spring.http.clients` applies.

**Cause.** `HttpClientGuards` passes on only Boot's timeouts and redirects, and a template's read timeout and redirects.

**Fix.** A client for each connect timeout was tried and undone: see [spring-template-leaks-client](spring-template-leaks-client.md).
The rest was not tried. A bundle and a filter would have to apply to some routes and to each redirect. A cookie handler would carry values between requests without their labels, so it could only be refused.

**Test.** `TemplatesTest.aTemplateKeepsItsFilterOfAddresses` and `aTemplateKeepsItsOwnConnectTimeout`, which are expected to fail.
