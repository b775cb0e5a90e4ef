# starter-switches-cache-to-caffeine

**Found by** an independent tester (a model).

**How it showed.** In a service with `spring-boot-starter-cache` and no cache library of its own, each `@Cacheable` method that returns a `CompletableFuture` or `Mono` failed with "No Caffeine AsyncCache available".

**Cause.** `pmesh-jdbc` brings Caffeine, so Boot chose `CaffeineCacheManager` in place of its simple map.

**Fix.** If Boot has chosen Caffeine, and no property or bean of the service asks for it, the starter's `CacheChoice` puts Boot's own configuration of the simple map in its place.

**Not taken.** Caffeine's asynchronous mode would move the loaders of `sync = true` to another thread. Taking Caffeine out of `pmesh-jdbc` would remove the cause, but replaces the caches on every statement's path.

**Cost.** The class path does not tell who brought Caffeine. So a service that adds it and sets nothing gets the map too, and needs `spring.cache.type=caffeine` to inject a `CaffeineCacheManager` or to have its metrics.
Neither cache has a bound then. A service that uses `pmesh-jdbc` without the starter still gets Caffeine. This was not run on Boot 3.

**Tests.** `CacheChoiceTest`. `aFutureIsCachedWithItsLabel` and `theSimpleMapHasItsSettings` failed without the fix.
