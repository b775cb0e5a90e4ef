# other-shared-streams

**Found by** an independent tester (a model), who repeated [shared-stream-lends-zone](shared-stream-lends-zone.md) on 17 sharing operators.

**How it showed.** A request zipped a faith with a token that a public request was fetching. Behind all nine of RxJava's operators and all four of Mutiny's, the faith left with only the public request's label.
Mutiny's `Multi.cache()`, `broadcast()` and replays, and RxJava's `Completable.cache()`, also did not raise those who waited for a labelled value.

**Cause.** Only Reactor's subscribers were kept in their zones. Those four operators were not listed at all, and no operator counted an empty end as a value.

**Fix.** Every listed operator signals a subscriber in its own zone, and its end has a label too. The stand-in for a subscriber has only the plain interfaces, so no operator can pull values past it.
It equals itself, since Mutiny looks for a subscriber that cancels.

**Tests.** `SharedOperatorsTest`. Of its 34 cases by operator, 17 failed without the fix.
