# A request with `Expect: 100-continue` hangs on HTTP/2 (not the mesh's)

**Found by** an independent tester (a model), as a lead, with an empty body.

**The trial.** Six kinds of request went to Tomcat with and without the filter, from the JDK's client and the mesh's. On HTTP/1.1 all were answered. On HTTP/2 none was, with or without a body, and also with no part of the mesh on either side.
A program with only Tomcat 11.0.29 and the JDK's client then hung on JDK 17.0.15, and was answered on JDK 25.0.3. The mesh's client was not tried on JDK 25.

**What to do.** On JDK 17, leave `expectContinue` off or ask for HTTP/1.1.
