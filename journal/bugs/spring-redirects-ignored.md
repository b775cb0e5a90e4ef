# spring-redirects-ignored

**Found by** an independent tester (a model). The search for the same mistake found the connect timeout.

**How it showed.** A template from `RestTemplateBuilder.redirects(DONT_FOLLOW)` followed a 302 and gave 200. A template's own connect timeout was dropped too.

**Cause.** All templates shared one guarded client, made from Boot's properties, and kept only their read timeout.

**Fix.** A template gets a guarded client with its own choice of redirects. It is read from the builder's settings, or from a bean's request factory.
Only the JDK's factory shows its choice of redirects, so a bean with another one gets that of `spring.http.clients`.
The fix of the connect timeout was undone: see [spring-template-leaks-client](spring-template-leaks-client.md).

**Wrong guess.** In `ServicesTest`, a public reply had religion after a request had built a template, and the new client's thread was blamed. The label came from a queue on the server,
once, with or without that template. There the agent takes Spring for the application, which is the likely reason. The tests now start their enforcers outside Spring.

**Cost.** A bean over a JDK client that follows no redirects, which is the JDK's default, now follows none, as without the starter.
None of this was run on Boot 3. [Other settings](spring-client-settings-ignored.md) are still dropped.

**Tests.** `TemplatesTest.aTemplateKeepsItsOwnChoiceOfRedirects` failed without the fix.
`aClientThatOneRequestMadeGivesTheNextOnlyTheLabelOfItsReply` checks that a template that is made in a request does not pass on that one's label.
