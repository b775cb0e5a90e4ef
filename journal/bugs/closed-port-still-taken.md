# closed-port-still-taken (mended)

**How it showed.** In one full run of the checks, `SameOutcomesTest` could not start a sidecar on the port of one that it had just closed.

**Cause.** Linux keeps a listening socket until the thread that waits on it has woken. `Door.close` returned before that.

**Fix.** It waits for that thread. `DoorTest` opens and closes one port 500 times, and failed without it.

The same run failed one case of `WebFluxTest`, by the test's own race. It took `onSubscribe` of a cached `Mono` for the start of its fetch, but Reactor calls that before it decides who fetches. So the request with a faith could be the one that did, and the token would rightly have its label. That order was read in Reactor's code, and not forced. The test now waits for the fetch itself, with the same assertions.
