# shut-out-trial-drops-events

**Found by** an independent tester (a model), who read the code and wrote the case as a test.

**How it showed.** A trial that still ran when its tables were closed stayed in its consumer group. Spring's error handler tried each event ten times, and then skipped it.

**Cause.** Nothing told the consumer that no later attempt of this instance could succeed.

**Fix.** When a table turns away the work on a batch, the consumer goes back to that batch, and each poll and commit throws Kafka's `AuthorizationException`. Spring stops the listener for that, and the group's enforcers take over. Other listeners of the instance go on. A plain instance still drops such events.

**Tests.** `TrialTest.aConsumerThatIsShutOutOfATableLeavesItsRecordsToOthers`, which failed without it. `AdoptionTest` now closes the tables under a running trial, and counts the events.
