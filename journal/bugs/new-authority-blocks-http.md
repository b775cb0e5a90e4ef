# new-authority-blocks-http

**Found by** an independent tester (a model), in a drill that changed the authority under load.

**How it showed.** Up to a minute after the old authority was dropped, allowed HTTP calls were blocked for a "missing label", for as long as their connections lasted.

**Cause.** The filter verifies a connection's certificate again each minute. It answered a stale one with a bare 401, which the client audited as a block, and it kept the connection.

**Fix.** It closes the connection of such an enforcer, whose next handshake shows the new certificate. The calls in flight fail as on any broken connection. Other callers still get 401.

**Not taken.** `Connection: close` and Tomcat's `CLOSE_NOW` end only one stream of HTTP/2, so the socket itself is closed.

**Test.** `UnknownCallersTest.aConnectionUnderAFormerAuthorityIsClosedAndTheNextIsServed`, on both versions of HTTP.
