# spring-taken-for-application

Open, rank 3: needless blocks.

**Found by** an independent tester (a model). It explains the stray label in [spring-redirects-ignored](spring-redirects-ignored.md).

**How it shows.** In a service whose enforcer is an XML bean with `factory-method="fromEnvironment"`, public requests got 403, with religion that "entered through a queue".
It also shows if the application's package is under `org.springframework`. By reading, one under `org.apache` does the same to Tomcat.

**Cause.** The agent takes the top package of the code that starts the enforcer for the application's, here all of `org.springframework`. So Spring's own queues take labels,
as that of the cache of media types: a request with a label parses a new type, and later ones that drain the queue gain that label.

**Why it is open.** No fix was tried. Skipping Spring's frames, or narrowing the top package, could make a library of some of the service's code, and a library's queues carry no label. That would trade a block for a leak.

**What to do.** Use the starter's enforcer, or start one in a `@Bean` method of your own, in a top package that no library shares.

**Test.** `OwnEnforcerTest.anEnforcerThatSpringItselfStarts`, expected to fail.
