# async-timeout = async-timeout-reset

**Found by** two independent testers (models).

**How it showed.** A long poll that handled its own timeout lost its status, its headers and the start of its body.

**Cause.** The filter's listener, which drops unchecked headers before the container answers by itself, ran before the application's.

**Fix.** It now runs after the last of them, and acts only if none has completed or dispatched. The same goes for `onError`. A timeout that nobody handles cuts a body that has begun.

**Cost.** None.

**Test.** `AsWithoutTheFilterTest.aTimeoutThatAListenerHandles` and `aTimeoutThatNobodyHandlesCutsABodyThatHasBegun`.
