# spring-filter-not-first

**Found by** an independent tester (a model), in the starter that 3a39c74 added.

**How it showed.** A request logger, registered with `Ordered.HIGHEST_PRECEDENCE` as is usual, ran before the mesh's filter and printed a faith to a log for ads.

**Cause.** Our filter had the same order, and ties go to the application's beans.

**Fix.** Its registration is `PriorityOrdered`, which Spring sorts before any plain order. Registering from an initializer of the server's factory, as suggested,
was not tried: that type lives in different packages in Boot 3 and 4. An application's registration that is itself `PriorityOrdered` and highest would still tie, so it stops the start (`FilterOrderTest`).

**Cost.** None.

**Test.** `ServicesTest.theApplicationsFirstFilterRunsInTheRequestsZone`.
