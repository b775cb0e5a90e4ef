# tomcat-logs-urls

**Found by** an independent tester (a model).

**How it showed.** The URL of a request that was blocked, or that Tomcat rejected itself, was written whole to the access log or the service's log.

**Cause.** Such a request has no zone, and what is logged in no zone passes.

**Fix.** On a server with a filter, `AccessLogs` writes a notice with the time and status for each request that was not admitted. `TomcatMessages` withholds the text of what Tomcat logs on a connection's thread in no zone. `RequestListeners` has a request checked before its listeners run, runs them in its zone, and skips them if it is denied.

**Not taken.** Cutting down every logger's events on such a thread would also hide the messages of a servlet that starts within its first request.

**Cost.** The access log no longer shows the URL or the address of a 401, a 403 or a malformed request. An application's own valves and loggers are in [own-valves](own-valves.md).

**Test.** `AccessLogsTest.aRequestThatIsNotAdmittedIsInNoLog` and `ListenersTest.aRequestListenerHasTheRequestsLabelAndHearsOfNoBlockedOne`.
