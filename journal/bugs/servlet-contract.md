# servlet-contract and servlet-semantics

**Found by** two independent testers (models).

**How it showed.** Locking the session excluded nobody. A charset set after `getWriter` garbled the text. `sendError` or `sendRedirect` in an include emptied the page. A failure after a complete small body gave 500, and a flushed 205 failed. For cut bodies see [short-bodies](short-bodies.md).

**Cause.** The filter's wrappers stand in for the container's objects, and lacked these rules.

**Fix.** A session is one object: on Tomcat its own, and elsewhere one wrapper. The charset stays fixed once there is a writer, whichever method sets it. An include cannot send an error, redirect or reset. The declared length completes a response of any size, and 205 has no body. `setCharacterEncoding(Charset)` had also passed by the check of headers, and a form that Tomcat cannot parse gave 500 in place of 400 or 413.

**Cost.** None.

**Test.** `AsWithoutTheFilterTest` runs servlets with and without the filter, over HTTP/1.1 and 2, for a service and a plain caller. `ListenersTest.aSessionIsOneObjectThatAllCanLock`.
