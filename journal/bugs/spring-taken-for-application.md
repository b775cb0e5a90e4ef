# spring-taken-for-application

Fixed. It caused needless blocks.

**Found by** an independent tester (a model). It explains the stray label in [spring-redirects-ignored](spring-redirects-ignored.md).

**How it shows.** In a service whose enforcer is an XML bean with `factory-method="fromEnvironment"`, public requests got 403, with religion that "entered through a queue".
It also shows if the application's package is under `org.springframework`. By reading, one under `org.apache` does the same to Tomcat.

**Cause.** The agent took the top package of the code that starts the enforcer for the application's, here all of `org.springframework`. So Spring's own queues take labels,
as that of the cache of media types: a request with a label parses a new type, and later ones that drain the queue gain that label.

**Fix.** A class that the heap's barriers list as a framework's no longer becomes the application's by its top package, only by the starter's own package or jar.
If Spring's bean factory starts the enforcer, the application is the first woven class below it. The feared leak is gone too: the queues of any unlisted library now carry labels.

**Test.** `OwnEnforcerTest.anEnforcerThatSpringItselfStarts`.
