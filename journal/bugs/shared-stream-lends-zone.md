# shared-stream-lends-zone

**Found by** reading the WebFlux adapter.

**How it showed.** A public request began to fetch a token through `Mono.cache()`. Another, which held a faith, zipped that with the token and sent it to ads. Ads got it.

**Cause.** The first request's thread delivered the token to both subscribers, in its own zone. The agent raised the second request by the first's label, but the faith waited inside `zip`, which has no barriers, and left under the first's.

**Fix.** A request's subscriber to one of Reactor's sharing operators is signalled in its own zone. To raise the first request by the second's label would be safe too, and would block it needlessly.
RxJava's and Mutiny's [got the fix later](other-shared-streams.md).

**Tests.** `WebFluxTest.aRequestThatWaitsForAnothersFetchGoesOnInItsOwnZone`, which failed without it.
