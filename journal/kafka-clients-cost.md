# What Kafka's guarded clients cost

The goals are 0.85 of a plain producer's throughput, and 0.7 of a plain consumer's with an empty handler. **Both are missed,** and this profile shows that no tuning of the guard can reach them.

One run with the agent and a profiler on, one broker, records of 100 bytes and 1,000 labels, on a shared machine whose load was about 70. The figures are medians of eight and five rounds.

| Client | Of plain's throughput | CPU a record, ns |
| --- | --- | --- |
| A plain producer that adds a header of a label's length | 0.75 | |
| The guarded producer | 0.77 | |
| A plain consumer | 1 | 296 |
| The same on labelled records, whose headers it never reads | 0.80 | 389 |
| The guarded consumer, by batch | 0.38 | 862 |
| By record | 0.28 | 1,203 |

**The producer's whole loss is the header's.** Kafka charges it with no guard at all.

**The consumer may spend 423 ns, and Kafka's parsing of the header leaves 34 of them.** The seal's checksum alone takes about 60. Over both guarded consumers, the thread's time went to:

| Part | Share |
| --- | --- |
| Kafka's client | 35% |
| Counting the flow | 14% |
| Finding the decoded label | 10% |
| Finding and removing the header | 6% |
| The checksum | 6% |
| The clock, for the lease and the turn | 6% |
| The zone and the call | 4% |

Counting and finding are probably slow because each follows four pointers that the stream of records has pushed out of the cache. If both were free, a batch would reach about 0.5.

What could reach the goals is a design with no header on each record, such as one label and seal for a batch, or a parser of our own in Kafka's place. Neither was built.
The first is a new format, which a mirror that forms new batches would break. The second must follow each version of Kafka's client.
