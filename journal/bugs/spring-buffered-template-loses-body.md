# spring-buffered-template-loses-body

**Found by** an independent tester (a model).

**How it showed.** A `RestTemplate` bean with a `BufferingClientHttpRequestFactory` and an interceptor that logs replies gave null for every reply.

**Cause.** The starter replaced the bean's whole request factory, wrappers included. It did the same to a `RestClient.Builder` bean.

**Fix.** Only the innermost factory is replaced. So every subclass of Spring's wrapper stays, and none need be refused, as the finder had suggested. A builder now keeps its own read timeout too.

**Cost.** Spring's wrappers have no setter, so the starter sets their field. Another client that shares such a wrapper becomes guarded as well.
A factory that delegates without extending Spring's wrapper is still replaced whole.

**Test.** `ServicesTest.aClientKeepsTheWrappersOfItsFactory`, which got null without the fix.
