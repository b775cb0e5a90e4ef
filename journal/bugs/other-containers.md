# other-containers

**Found by** the author of the fixes for Tomcat's listeners and logs, by reading. **Still open.**

**How it shows.** On Jetty, a session listener is told a faith on a thread that does not hold its label. Request listeners, the container's logs and saved sessions were only read, and have the same cause.

**Cause.** The container calls these past the filter, and the advice that guards them names Tomcat's classes.

**Fix.** None yet. It takes the same advice for Jetty's classes, or a refusal to start on a container that is not known.

**Test.** `OnJettyTest`, an expected failure.
