# webflux-session-unlabelled

**Found by** an independent tester (a model).

**How it showed.** A request stored a faith in its `WebSession`. Ads then got it with no label, through `getAttribute`, `@SessionAttribute` and the serialised map.

**Cause.** The labels of attributes were kept for servlets' sessions only. WebFlux has its own, and Spring's code, which has no barriers, reads their map.

**Fix.** The session gives out a view of its map with a label for each attribute. To weave `WebSession` would have mended the first of the three ways only.
`isEmpty` gains nothing: Spring asks it of each session that it saves, so every request would gain all labels. It tells only that something was stored.

**Tests.** `WebFluxTest.aSessionsAttributeKeepsItsOwnLabel`, whose three cases failed without it.
