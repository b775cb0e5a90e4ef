# A request that Tomcat rejects shows as a block

**Found by** an independent tester (a model).

**How it showed.** `GET /caf%E9` gave 403 with an audit id.

**Cause.** Tomcat answers before the filter runs, so its error has no label.

**Fixed in part.** The sidecar's Tomcat takes paths in any encoding, and `TRACE`. Paths with `%00`, or that climb above the root, are still rejected with no label. That needs a seal from outside the filter.

**Test.** `PythonHttpTest.aPathNeedNotBeUtf8`, and `aPathThatTomcatRejectsShowsAsABlock` for what is open.
