# A request that Tomcat rejects shows as a block

**Found by** an independent tester (a model).

**How it showed.** `GET /caf%E9` gave 403 with an audit id.

**Cause.** Tomcat answers before the filter runs, so its error has no label.

**Fix.** The sidecar's Tomcat takes paths in any encoding, and `TRACE`. What any guarded Tomcat still rejects, such as `%00` or too many bytes of headers, is answered before the first valve with its status, no body and `Pmesh-Rejected`.
Callers take that for public, as no application has seen the request. A label could not do it: it is sealed to the method and path, which Tomcat may not have parsed.

**Cost.** A caller with a certificate gets no page with such a status. One of an earlier release still reports a block.

**Tests.** `PythonHttpTest.aPathThatTomcatRejectsIsABadRequestAndNoBlock`, `UnknownCallersTest.aRequestThatTomcatRejectsIsNoBlock`.
