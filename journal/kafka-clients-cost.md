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

## A second look, at a goal of 0.9

**It is missed, and matters little to the main job.** In a profile of that job at 1,200 requests a second, services used 3,619 µs a request, and Kafka's clients 365 of them. The guard's work on records was about 10 µs for all emits and 7 for all consumed events.
The rest is mostly Kafka's cost for each fetch and request, which the baseline pays too, and about 30 µs of barriers in the JDK's collections under Kafka's code.

A batch already judges each distinct label once, and reads the lease once. It has no transfer in flight and no timer to share. The benchmark's 1,000 labels leave few repeats in a batch, so it mostly times cache misses.

One broker on a crowded machine, with both versions side by side. These are medians of the consumer thread's CPU, in ns a record:

| | Before | After |
| --- | --- | --- |
| Plain | 333 | 347 |
| Plain, on labelled records | 439 | 412 |
| Guarded, by batch | 1,034 | 1,066 |
| The same under consent, with 500 members a batch | 2,242 | 1,871 |

The last row's gain is from [judging the members once](consumers-that-write.md#a-zone-for-each-record). "After" also had two changes that I expected to help, and that a profile showed to do harm. Both are taken out again.

| Samples, of about 20,000 with as many in Kafka's fetch | Without | With |
| --- | --- | --- |
| Four stamps for each slot, so that none of 1,000 is decoded twice (eba4bfc9) | 1,780 | 2,705 |
| 4,096 remembered screenings in place of 64 (0f58368a) | 190 | 809 |

To judge a label again is cheaper than to fetch its verdict from memory.
