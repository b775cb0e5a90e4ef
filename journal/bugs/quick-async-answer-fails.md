# quick-async-answer-fails

**Found by** an independent tester (a model).

**How it showed.** With Spring's Actuator, a controller that returned a completed future answered 404 every time. Other quick answers hung or were cut short. All data was public.

**Cause.** The guard's `addListener` asked the container for the request and response, which Tomcat refuses once the request has been dispatched. Spring adds a listener just then. The filter
met that failure by ending the request, which dispatched it a second time.

**Fix.** The guard calls the container's own form of `addListener`. After a failure, the filter ends only a request that nobody has dispatched or completed.

**Cost.** None.

**Test.** `AsWithoutTheFilterTest.aListenerThatIsAddedAfterTheDispatch`, which fails without the fix. `aFailureAfterTheDispatch` passed before it too, as Tomcat then showed the error page itself.
