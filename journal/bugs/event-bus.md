# Guava's event bus ran one request's event under another's label

Found by an independent tester (a model). With four threads posting to an `AsyncEventBus`, 17 to 74 of 5,000 events with religion reached ads.

**Cause.** The bus puts each event in one queue, and every poster drains it. A task got the label of the request that drained it.
The plain `EventBus` had the same mistake with no race: an event that a subscriber posts waits until that subscriber has returned, and has left its zone.

**Fix.** Inside the bus an event waits together with its poster's custody, which is resumed to hand it on (`GuavaEvents`). Subscribers never see the pair.

Labelling the queue would have raised every later poster after one secret event. Skipping the queue would have changed the order of events.

**Cost.** One small object for each event.

**Test.** `EventBusTest`. It forces the race by stalling one poster in the bus's executor.
