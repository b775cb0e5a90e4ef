# starter-switches-cache-to-caffeine

**Found by** an independent tester (a model).

**How it shows.** In a service with `spring-boot-starter-cache` and no cache library of its own, each `@Cacheable` method that returns a `CompletableFuture` or `Mono` failed with "No Caffeine AsyncCache available".

**Cause.** `pmesh-jdbc` brings Caffeine, so Boot chose `CaffeineCacheManager` in place of its simple map.

**A fix that was undone.** In cb43c7e5 the starter put the simple map back unless a property or a bean asked for Caffeine. But the class path does not tell who brought Caffeine, and beans can ask for it in many ways.
Another tester found that an expiry set by a `BeanPostProcessor` or a general `CacheManagerCustomizer` was silently dropped, and that injecting a `CaffeineCacheManager` stopped the start (starter-drops-caffeine-settings).
Entries that never expire are worse than an error at the first call.

**Not tried.** Caffeine's asynchronous mode would move the loaders of `sync = true` to another thread.

**Fix.** `pmesh-jdbc` no longer uses Caffeine, so Boot chooses as it would without the starter.

**Test.** `CacheChoiceTest.soDoesTheCacheOfAServiceThatChoosesNone`.
