# attribute-not-learnt

**Found by** an independent tester (a model), by reading.

**How it showed.** A request that has written a faith holds that label [without having read it](commit-closes-own-row.md). Another zone then gave it a second member's faith as a request attribute, and `Zone.learnt` stayed public.
A commit decided by that attribute would have left its rows open. The same line had a second fault: another request that read one of this request's own attributes gained nothing.

**Cause.** `GuardedRequest` recorded no label that the request's zone covered, and compared labels by itself where other code asks `Custody.covers`, which also counts the label as learnt.

**Fix.** Such an attribute joins the request's zone, and a reader from outside the request gains that zone's label.

**Other places.** Every `covers` in the enforcer, the agent and the adapters was read. Caches, futures, queues, files, sessions and the barriers go through `Custody.covers` or `Zone.join`. Only Reactor's emitters compare by themselves too.

**Tests.** The two cases of `ResponsesTest` that begin with `anotherZone`.
