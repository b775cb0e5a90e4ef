# probe-ignores-boots-settings

**Found by** an independent tester (a model), who read the code and wrote the case as a test.

**How it showed.** An instance whose readiness was `FATAL`, mapped to 500, answered its probe with 200. Under `spring.mvc.servlet.path`, or at a group's `additional-path`, a probe went through the mesh's filter, and so needed the lease.

**Cause.** The probe had its own list of bad states and of paths.

**Fix.** It asks the group's own mapper whether a state fails, and reads those settings. Still only one of four words gets out.

**Tests.** `MonitoringTest.aStateOfTheApplicationsOwnHasTheCodeThatItIsMappedTo` and `probesAreFoundUnderTheServletsPathAndAtAGroupsOwn`, which failed without it.
