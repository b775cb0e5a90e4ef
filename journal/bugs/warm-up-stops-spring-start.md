# warm-up-stops-spring-start

**Found by** an independent tester (a model).

**How it showed.** A bean warmed a cache in a labelled zone at the start, and Actuator had a port of its own. The service did not start: Tomcat could not make its temporary folder.

**Cause.** A write in no zone has the label of all that its thread has held, if the application has a frame on the stack. During Boot's start, `main` is always there.

**Fix.** `Callers.includeTheApplication` stops at `SpringApplication`, as it does at test runners. A bean's own code is above that, and is checked as before.

**Cost.** What a library writes at the start with no bean's code on the stack is taken for public, as on any other thread, even if `main` passed it labelled data.

**Test.** `StartTest`, which failed without the fix. It shows whose work a call is taken for. Only the finder's script starts a second server, and that was run with the fix alone.

**The test failed in a full run, and passed alone.** `InZoneTest` starts its enforcer in a bean of the package `dev.pmesh`. The agent skips such frames when it looks for the application,
and took Spring for it from then on. Each test class of the starter now has a JVM of its own. No assertion changed.
