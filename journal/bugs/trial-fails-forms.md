# trial-fails-forms

**Found by** an independent tester (a model), who read the code and wrote the case as a test.

**How it showed.** On trial, a handler that took a form as a `Reader`, or without blocking, gave 500. On a container other than Tomcat the filter itself threw.

**Cause.** The trial's filter searched bodies for fields with the enforcer's code. That reads from Tomcat, and hands on a request which only the enforcer's own wrapper completes.

**Fix.** A trial reads no body, which then counts as having every field, as under WebFlux. That can give needless findings. To mend the copy of the body instead would leave the next difference to fail a request, such as `startAsync()`, which goes back to the container's empty stream.

**Tests.** `TrialTest.aBodyCanBeReadInAnyWay` and `aFormReachesItsHandlerInAContainerThatIsNotTomcat`, which failed without it.
