# reactor-sealed-worker-blocked

Open, rank 3.

**Found by** an independent tester (a model).

**How it showed.** A worker read `Sealed` items from `sink.asFlux().publishOn(boundedElastic())`, and entered a zone for each.
Public items that were queued behind a secret one gained `religion`, and their log lines were withheld: 4 of 4, in three runs.
On platform threads this is old. On virtual threads it came with the fix of [reactor-virtual-threads-drop-label](reactor-virtual-threads-drop-label.md), which stays because that bug leaked.

**Cause,** from reading the code. One task of Reactor's drains all the queued items. It runs in the zone of the request that emitted first, and `enter` inherits that zone's label.
A take from one of Reactor's own queues does not make a task a worker.

**Not fixed.** No change was built. The same drain runs a single request's steps after `publishOn`, whose bare values need that zone and label. Taking them from the drain could drop a label, which is worse than a needless block.

**Test.** `ReactorOpenBugsTest.aSealedItemDoesNotGainTheLabelOfTheOneBefore` is expected to fail.
