# The Kafka label: a header, or a prefix of the value

## Problem

A request emits about 7.5 events, so this is the mesh's busiest hop. An early measurement had a header costing a producer
about 20% CPU and a value prefix about nothing. The header is the better citizen, so the question was what it really costs.

## What was built

Both, in the real adapter. The prefix is commit 944f041, removed in 7161ba0. Those first figures came from a busy machine, so
it was put back on the later adapter (6a0b336, removed in bc52a59; 18c53ba was a rehearsal). `KafkaThroughput` ran the variants
in turn in one process: three flushing brokers, mutual TLS, 1,000 labels of three categories, and a handler that only adds up
keys. It had 16 cores of a machine that otherwise ran only the gRPC and HTTP benchmarks, on cores of their own. Figures are
median ratios to the plain client, over 2 or 3 rounds for producers and 4 or 6 for consumers. "Padded" is the plain client
with an unread header of 12 bytes.

| Value | Work | Plain, records/s | Plain again | Padded | Header | Prefix | Client CPU a record, µs: plain / header / prefix |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 B | produce | 238,000 | 0.92 | 0.79 | 0.93 | 0.79 | 3.6 / 4.8 / 4.6 |
| 100 B | record handler | 3,460,000 | 1.02 | 0.83 | 0.38 | 0.36 | 0.31 / 0.86 / 0.82 |
| 100 B | batch handler | 3,480,000 | 0.93 | 0.78 | 0.43 | 0.51 | 0.33 / 0.72 / 0.62 |
| 1 KB | produce | 32,300 | 1.07 | 1.02 | 1.00 | 0.96 | too short to tell |
| 1 KB | record handler | 572,000 | 0.92 | 0.69 | 0.64 | 0.74 | 2.5 / 2.5 / 2.4 |
| 1 KB | batch handler | 464,000 | 1.21 | 1.19 | 0.84 | 0.87 | 2.3 / 2.5 / 3.0 |
| 16 KB | produce | 2,160 | 0.87 | 0.91 | 0.88 | 1.00 | too short to tell |
| 16 KB | record handler | 34,100 | 0.98 | 1.03 | 0.87 | 1.02 | 42 / 41 / 36 |
| 16 KB | batch handler | 32,800 | 1.05 | 1.08 | 0.79 | 0.89 | 33 / 34 / 42 |

Even there, differences under 0.15 mean little: the padded producer does less work than the header's and came out slower.
With longer rounds on a busy machine (18c53ba, five rounds), header and prefix both produced 100-byte records at 0.87, for 4.3
and 3.7 µs against 1.9. The first comparison had given 0.83 and 0.80, for 4.8 and 4.0 µs against 2.1.

## Choice: the header

At 100 bytes the header costs 4 to 20% more producer CPU than the prefix. The prefix is ahead in five of the six consumer rows,
by about the noise, and meets the goal for small records no more than the header does. Three things decide:

- A tombstone has no value to put a prefix on. The prefix variant needed the header as well.
- Before a topic's cut-over, a missing label falls back to the source's and a damaged one must not. With a prefix, nothing
  tells a damaged label from a plain producer's first bytes.
- While a topic is being adopted, plain consumers can still parse values.

## The goal of 0.9 is missed for small records

A plain consumer that does nothing spends 0.3 µs on a record, and the adapter adds 0.4 to 0.55 µs. The padded client shows
that a header alone takes it below 0.9, and the prefix that doing without one does not get it back. A handler that works
for 5 µs a record would be at 0.9; that is arithmetic, not a measurement. Producers here are bound by the brokers' flushes,
which is to say by bytes, and the header adds about an eighth to a 100-byte record.

- Reading the lease's clock was 15% of the consumer's thread. A batch now takes two readings, one before its deserializers and
  one before its handler, and the share over both kinds of handler fell to 6% (611237e). The ratios did not move beyond their
  noise. What is left is flat: checksum 7%, Kafka's decoding of the header 7%, counting flows and comparing labels 10%.
- Wrong guess: the checksum's many small updates are slow. Copying the parts into one array took 37 to 117 ns against 45 to 60.
- Checking labels on a second thread could raise the ratio, but only by spending another core and a hand-off on each batch,
  which the main job would pay for. It was not built.

## The floor

To tell our cost from the format's, the benchmark has a floor: Kafka's own client takes the header's bytes and checksums them with the key and the value, and for
single records reads the lease clock. It decodes, checks and counts nothing. At 100 B it keeps 0.64 without the clock and 0.61 with it, and at 1 KB 0.87. So no
adapter for this format reaches 0.9 there. A plain record costs 310 ns, which leaves 35, and Kafka's two lazy accessors of a header take more: each has a lock and
two volatile stores.

| Tried | Result |
| --- | --- |
| Lengths go into the checksum four bytes at a time, and seals are read in place | About 25 ns. Copying all parts into one array gained no more. Kept. |
| No look at the lease before Kafka's own byte and string deserializers, which keep nothing | One clock reading a record. Kept. Any other deserializer still has it. |
| A cache of decoded labels (9317d38, removed in 44b1ce2) | Added ns by batch and by record: 180 and 319 without, 191 and 332 with. With 1,500 categories 319 and 431 without, 295 and 392 with. Too little for its 50 lines. |
| Deserializing ahead under one clock reading | Not built: a deserializer may reuse its object. |
| Reading the header from the fetch buffer, behind the value | Not built: it rests on Kafka's private layout, for about a quarter of the added time. |
| One label a producer batch | Not built: a new format, and compaction and transactions work by record. |

The nanoseconds are from a loop without a broker. With brokers, three runs each, batches went from 0.47, 0.47 and 0.45 to 0.51, 0.51 and 0.53. Single records went from
0.38, 0.36 and 0.35 to 0.34, 0.42 and 0.38, which shows no gain. It is easy to flatter the ratio. On four cores the brokers get only the quick compiler and become the limit:
the old code then showed 0.67 by record and 0.79 by batch.

## With the agent on

Waiting for a handler's work had brought single records down to 0.22 to 0.30. Five small changes were timed only together: a call that leaves nothing behind ends under one lock, its lists are made on demand, a record of bytes is not copied,
the header is read without Kafka's locks, and the table of flows spills less. The floor above used those locks, so it has left the benchmark.

`KafkaThroughput` on a busy machine, where plain against itself gave 0.82 to 1.18. One run before, and two after (one at 16 KB):

| Of plain | Before | After | CPU a record before; after; plain, ns | At 16 KB, after |
| --- | --- | --- | --- | --- |
| Producer, 100 B | 0.77 | 0.85, 0.72 | | 0.85 |
| By batch | 0.39 | 0.34, 0.59 | 686; 643, 577; 234 to 268 | 0.82 |
| By record | 0.30 | 0.33, 0.49 | 1,023; 732, 788; the same | 0.84 |

**The goal of 0.7 is missed at 100 B.** It leaves 105 ns, of which Kafka takes 50 to parse a header that nobody reads. By a profile, ours are: finding and decoding the label 70, counting the flow 80, the checksum 45, and for single records the clocks 60 and the zone 40.

- Counting a label's records once in a while would save most of the 80. But a tightening's search for earlier copies rests on counts that are up to date.
- A parser of our own for the fetch's buffer might reach 0.8 by batch and 0.55 by record, by arithmetic. It would repeat Kafka's handling of aborted transactions, to save the main job about 3 µs a request. It was not built.
- The plain client runs in the same JVM, and so pays for the agent's barriers in the JDK's collections. That flatters the ratios a little.

`RecordBytesTest` bounds what the adapter allocates. With no escape analysis that is 762 bytes for a send, 450 for a record of a batch and 1,090 for a single one.

## Keeping what a label's headers share

`Stamp` keeps a label with its header's bytes and the checksum's start, for writers and readers, and a header is now read where it lies. I expected about 0.55 by batch.
One run on a busy machine, under a profiler, gave 0.44 by batch, 0.35 by record and 0.70 for a producer: within the earlier spread.

Finding the stamp took about as long as decoding had. The benchmark goes round 1,000 labels, so each look-up probably misses the processor's cache, as counting the flow does.
In that run a plain record cost 270 to 300 ns, and one whose header nobody reads 350. A ratio of 0.7 leaves about 55 ns more, and the checksum alone takes 45.
**So 0.7 is out of reach with a header on each record.** It would take one label for a producer's batch.

## What the work turned up

- **The topic is in the checksum.** The plan was label, key and value. But a Streams join that only filters (clicks of
  members who are in the faith table) passes on the click's own key, value and public header, and that would verify.
  `StreamsJoinTest` runs both kinds of join. The price is that a mirror which renames topics needs an enforcer.
- **One commit at a time.** The first benchmark run crawled, with its threads waiting in `close`. Every batch had sent
  its own `commitAsync`, and a broker answers one connection's commits one flush after another, so thousands were queued on
  the connection that also carries heartbeats. The adapter and the plain loop now keep one under way (60b024a).
- **Screening is apart from the check that counts.** Checking only at the hand-over would cost a wait for the audit for
  each blocked record. So a poll is screened at once and its blocks are audited together. Each permitted record is checked
  again in its turn, after the lease and the version have been looked at before and after deserializing.

## A fenced member

The promise check showed a coordinator change fencing static members that had no rival, and the consumer gave up. A fenced
client cannot tell that from a real successor. Claiming the id again would fence the successor, which would do the same.
Backing off or counting attempts only slows that fight, and would end a successor that is a plain client. So the consumer
rejoins with no id: it can fence nobody, and Kafka shares the partitions as between any two members. The price is a wait of
one session timeout when the id's holder is gone, and rebalances at this process's next restart. Only this way was built.

## A transaction that nobody could settle

The promise check froze a transaction's coordinator for 6 s, in a commit. When it thawed it logged that the transaction was complete
already, and the client got `INVALID_TXN_STATE`, which Kafka's producer treats as fatal. The consumer gave up, though it had no rival.

Aborting and going on was the first idea, but a client in that state refuses every call. And the commit had taken effect, so handing the
batch over again would have doubled its output. The producer now gets a new client, whose `initTransactions` ends the old transaction one
way or the other, and the consumer skips to the offsets that are then committed. A fenced producer still ends the consumer. So did a
timeout, until it could be [told from a rival](kafka-handler-effects.md#a-timeout-is-not-a-rival).

Reading that path showed a second bug. A consumer that gave up still committed what it counted as done, on its way out, which undid
the offsets of a transaction that had committed unseen. `UnsettledTransactionTest` has both. It injects the error into a real client, as
the race with a real coordinator cannot be timed.

That was half of it. The same fault later gave `PRODUCER_FENCED`, again with no rival. Taking the id back while the consumer is still in its
group would let an old process unseat its successor, and so would trying just once. So the consumer asks the coordinator in charge for the
id's epoch, which a rival would have raised. Kafka's client gives its own epoch only in the error's text; a test holds that wording, and
without it the consumer ends as before.
