# A request's DataLoader could not query when its batch was sent after a delay

**Found by** an independent tester (a model), after public bug reports.

**How it showed.** A `ScheduledDataLoaderRegistry` waited for more keys, and the batch loader's query then failed with `NO_ZONE`.

**Cause.** The registry schedules a lambda of its own, and a library's `Runnable` may be a loop that serves every request.

**Fix.** A fact says that this lambda runs one job. It only does what the caller's `dispatchAll` put off.

**The earlier objection** was that nothing tells one request's registry from a shared one. But a shared one already sends everybody's keys in the zone of whoever dispatches with no delay.
The loader's queue has barriers, so that zone gains the label of each key. The delay changes nothing of this.

**Cost.** A registry in ticker mode keeps the zone that first dispatched until it is closed. A shared one so gathers the labels of all its keys, where it could send nothing before.

**Tests.** `LibraryFactsTest.aBatchThatIsSentAfterADelayHasItsRequestsZone` and `aDelayedBatchHasTheLabelOfAnotherRequestsKey`. Both failed without the fact.
