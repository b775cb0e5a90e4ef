# session-listeners

**Found by** an independent tester (a model).

**How it showed.** `sessionDestroyed` and `attributeReplaced` sent a faith to ads in a public request, and logged it at an expiry.

**Cause.** Only the filter's wrapper kept the labels, and Tomcat gives listeners its own session and the bare values.

**Fix.** `TomcatSessions` keeps the labels in Tomcat's own session object, and requests get that object too. Each event runs in a sub-zone with the attribute's label, or in a new zone at an expiry. So a logout is not blocked by what its listeners read. The labels are stored as before, and listeners no longer hear of them. A manager that filters what it stores could keep a value and drop its label. Its filter of names now judges a label as its attribute, and a value goes if its filter of classes drops the label. Request listeners had the same mistake: see [tomcat-logs-urls](tomcat-logs-urls.md).

**Cost.** A session that a listener kept now refuses writes from a thread in no zone, as a request's session did. A read in no zone is no longer refused: the thread gains the label, as from a cache. Listeners on other containers stay unguarded.

**Test.** `ListenersTest`. Activation listeners and clustered sessions were not run. The test of stored values was not run without its fix.
