# The last broker did not stop on SIGTERM

**Found by** an independent tester (a model), as a lead: SIGTERM did not empty a broker's journal.

**How it showed.** Of three brokers that were stopped in turn, two emptied their journals in 1.4 s. The third still ran after 40 s. `pmesh` kills it after 10 s, which
loses nothing, but leaves `logs/` incomplete without the journal. An empty journal keeps the size of its files, which may also have misled.

**Cause.** Kafka waits five minutes for a controller to take a stopping broker's partitions, and the last node has none.

**Fix.** It waits 5 s, and then empties its journal. The process ended after 11 s.

**Cost.** A hand-over that takes longer is finished as after a crash.

**Test.** The end of `BrokerFailoverTest`. It was not run without the fix.
