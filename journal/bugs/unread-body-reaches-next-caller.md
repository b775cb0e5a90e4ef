# An unread body came back to the next caller

**Found by** an independent tester (a model).

**How it showed.** Python's server answered 429 without reading a faith, and then quoted it in its error to ads.

**Cause.** Connections were shared by requests of any label, and an answer had only its own request's.

**Fix.** A connection to the program serves one connection of one caller's, and only requests whose label covers all that it has carried. It is closed after a request with a body was turned down, and when bytes wait on it.

To close only after an unclean exchange is not enough. A server's own buffer hides that it has not read a body, and a second answer can come at any time.

**Cost.** Requests with changing labels or members each open a connection on loopback.

**Test.** `LastingLabelsTest.whatIsLeftOnAConnectionReachesNoLowerRequest`.
