# own-valves

**Found by** the author of the fix for [tomcat-logs-urls](tomcat-logs-urls.md), by reading.

**How it showed.** An application's valve, access log or replacement for Tomcat's logger was given a request's URL in no zone, and could log it as public.

**Cause.** Valves run before filters. The advice on logs named Tomcat's own classes.

**Fix.** If a request will meet a valve that is not Tomcat's, `OwnValves` has it checked first. It then runs the whole pipeline in its zone, or answers the denial itself.
The advice for access logs moved to the adapter that calls them all, and that for messages to every implementation of `org.apache.juli.logging.Log`.

**Not taken.** Skipping only the foreign valves for a denied request: one of them may be what guards a path.

**Cost.** With such a valve, no valve hears of a denied request, and a valve cannot change who the caller is.

**Test.** `ListenersTest.aValveOfTheApplicationsOwn` and `aLogOfTheApplicationsOwnForTomcat`.
