# A sidecar's log quoted a request

Found by an independent tester (a model).

**How it showed.** A request for `/?a[]=1` was printed on the sidecar's standard error, with its query.

**Cause.** Tomcat quotes what it cannot parse, and `setSilent` covers only a few of its loggers. A sidecar has no agent to check its log.

**Fix.** Tomcat's loggers are off. `PythonHttpTest.aMalformedRequestIsNotQuotedInTheLog`.
