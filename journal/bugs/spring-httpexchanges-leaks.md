# spring-httpexchanges-leaks

**Found by** an independent tester (a model).

**How it showed.** Actuator showed labelled requests' URLs to an ads caller.

**Cause.** Only Spring calls its repository, so nothing stamped it.

**Fix.** `Stores` stamps Actuator's two repositories and its cache of answers from inside. To weave them was rejected: `add` asks for the list's size, so each request would have gained the labels of all before it.

**Its cost.** The endpoint has the label of all requests that it ever recorded.

**Test.** `HoldersTest.actuatorsHistories`.
