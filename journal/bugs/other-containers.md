# other-containers

**Found by** the author of the fixes for Tomcat's listeners and logs, by reading.

**How it showed.** On Jetty, a session listener was told a faith on a thread that did not hold its label. Request listeners, the container's logs and saved sessions were only read, and had the same cause.

**Cause.** The container calls these past the filter, and the advice that guards them names Tomcat's classes.

**Fix.** The filter refuses to start on any other container, and says why. Only Tomcat was ever tested.

**Not taken.** Advice on the Servlet API's own interfaces would reach listeners on any container, but not its access log, session stores, error handler or compression.
Refusing only labelled sessions and requests comes too late, as the container has the URL and headers before the filter does. Advice for Jetty would be a second adapter of the
size of Tomcat's, in which testers found leaks three times running.

**Cost.** A service on Jetty must move to Tomcat. The changelog says so.

**Test.** `OnJettyTest`. Jetty started before the fix, in the expected failure that this replaces. Every other test of the module is the allowed case.
