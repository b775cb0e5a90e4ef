# webflux-management-port

**Found by** an independent tester (a model), who gave a WebFlux service a `management.server.port`.

**How it showed.** With the starter, the service did not start, on trial or enforcing: two of Boot's beans had one name. With that cured, the port of a process that had held a faith never answered. And a trial ran on Tomcat, where the plain service had run on Netty.

**Cause.** The starter puts Tomcat beside Netty, and each brings a configuration for that port. The port's filters were for Spring MVC only. And Boot orders its configurations before it looks at their conditions, so the guards' place in that order chose Tomcat even where they were switched off.

**Fix.** An import filter leaves out the other server's port, and on trial the guards too. An enforcer's port has Spring MVC's filters in front of WebFlux's handler. A scrape there ends on another thread, so it is checked when its stream is closed.

**Tests.** `ManagementPortTest`, which failed in each of the three ways.
