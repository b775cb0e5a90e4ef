# Brokers that were killed in their first election never started

**Found by** reading the fix of [K5](K5.md). An independent tester (a model) found it too, as kill-in-first-election.

**How it showed.** Three new brokers were killed as soon as one had written to its KRaft log, which was then 106 bytes long. At the next start all waited for an operator, and said that two had lost their disks.

**Cause.** A cluster counted as new only while every log was empty. The first leader's has its election in it before the others have anything.

**Fix.** A log that holds only elections, from offset 0 on, counts as empty. A controller writes nothing else until a majority has its election.

**Cost.** None.

**Test.** `MetadataLogTest`. The kill was run on real brokers once without the fix, which were held, and once with it, which started. It is no test, since it cannot force its moment.
The tester's script passes.
