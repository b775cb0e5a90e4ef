# webflux-forward-skips-sources

**Found by** an independent tester (a model).

**How it showed.** The policy gave the field `faith` of `/join` a source. A gateway's route `forward:/join` took the same form at `/register`, and its handler sent the faith to ads.

**Cause.** A servlet's forward passes the filter again. WebFlux looks for the next handler by itself, as it does after a `WebFilter` has changed the path.

**Fix.** The first of WebFlux's handler mappings shows a changed path to the filter, by `MeshFilter.rerouted`.
As after a servlet's forward, a body that was not searched at the first path has all the fields of the second.

**Tests.** `WebFluxTest.aForwardedRequestGainsTheSourcesOfItsNewPath`, which failed without it.
