# Many batches, one sync

## Problem

Brokers ran with `log.flush.interval.messages=1`. A leader synced each producer's batch by itself, under the partition's
lock and with its two indexes, and each follower then synced partition after partition. On a tenth of Tidewell the median
emit was 65 ms, against 11 ms with flushing off. The goal was 15 ms with the promise kept: whatever was acknowledged or seen
survives a power cut of all brokers together with the loss of one disk.

## Roofline

A queue of three brokers at 150,000 events a second takes 57 MB/s on each disk. A sync of a file written in place took
0.15 to 0.5 ms, so one sync for all partitions is nearly free, and what remains is the network.

- A follower acknowledges with its next fetch. A round `R` is a round trip plus a sync. A batch waits for the next round of
  the slower follower and then through it: about `1.7 R`.
- A broker serves one request of a connection at a time, so a record first waits for half of the request before it.
- An emit is therefore `1.5 × (client's round trip + 1.7 R)`. With round trips of 0.2 ms that is less than the producer's own
  linger of 5 ms. These machines' round trips were 2 to 5 ms when idle, through tunnels, which gives 11 ms at 2 and 21 ms at 4.

## Options

All were measured with `EmitLoad` on shared virtual machines of 8 cores, whose speed and round trips changed from minute
to minute. One client machine lost half its CPU to its host for a while.

**On three machines,** 300 producers, 72 partitions, 150,000 events a second, in turn. Figures are for each broker.

| | Median, ms | p99, ms | Broker's cores | Context switches a second | Disk writes a second |
| --- | --- | --- | --- | --- | --- |
| A sync for each batch | 122 to 139 | 250 to 285 | 3.0 to 3.3 | 86,000 to 95,000 | 24,000 |
| (b) 16 threads sync the segments | 71 to 85 | 139 to 168 | 2.6 to 2.8 | 61,000 to 71,000 | 11,000 |
| (a) One journal | 47 to 72 | 123 to 183 | 2.4 to 2.6 | 35,000 to 53,000 | 1,100 |

At other times the journal's medians at that load were as low as 27 to 38 ms. Its worst two runs, both paced, had 84 to
1,600 ms, while round trips to one broker reached 28 and 47 ms at the 95th percentile. In the paired runs below, pacing had no such effect.

**All on one machine,** 100 producers and 50,000 events a second, on each of five machines in a different order. The
machines were three quarters busy. Medians in ms:

| Machine | A sync for each batch | (c) The same with `linger.ms=15` | (b) Syncers | (a) Journal | (a) Paced at 3 ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 112 | 125 | 66 | 41 | 43 |
| 2 | 82 | 99 | 48 | 28 | 23 |
| 3 | 90 | 93 | 42 | 35 | 22 |
| 4, often starved by its host | 235 | 176 | 150 | 53 | 129 |
| 5, the same | 220 | 249 | 146 | 65 | 49 |

- **(a) A journal** that all partitions share. Chosen. Its price is that every record is written twice.
- **(b) A pool of syncers** uses the same waits and needs no replay, but a group still costs a sync for each partition in it,
  and each of those changes a file's size. It is in the commit "Try a pool of threads that syncs the segments themselves".
- **(c) Fuller batches** had little left to give. A producer without keys already fills one partition at a time, and while
  its request is out, records gather anyway. Lingering longer only added its own time.

## Smaller choices

Runs of 80 s in turn could not tell these apart from the noise. So one warm cluster changed its setting every 4 s, seven
times round, at 120,000 events a second. Figures are the two client machines' and the mean of the three brokers' machines.

| | Median, ms | p99, ms | Cores of a broker's machine |
| --- | --- | --- | --- |
| The journal, syncing without a pause | 35; 28 | 77; 74 | 4.17 |
| At most a sync in 1 ms | 37; 30 | 92; 87 | 3.98 |
| At most a sync in 3 ms (chosen) | 37; 33 | 89; 84 | 3.64 |
| Messages sent in pieces, as Kafka does | 44; 38 | 100; 96 | 4.08 |
| Five requests in flight, Kafka's default | 123; 123 | 202; 199 | 3.88 |
| `linger.ms=25` | 40; 38 | 97; 88 | 3.90 |
| No affinity: each record to the next partition | 135; 127 | 260; 260 | 4.25 |

- **Pacing** trades 3 to 5 ms for an eighth of the CPU, which the fleet is shorter of. A quiet broker is not paced. The pause has since [moved to the leader](emits.md).
- **Pieces.** Kafka makes a TLS record and a packet of each buffer of a message: three for a produce request, and two for each
  partition of a fetch response. `WholeMessages` joins them inside our TLS engine, for clients and brokers.
- **One request in flight** was the stand-in's own setting, and is now the adapter's default. What that costs one bulk
  producer on a long link was not measured.
- **Fetchers.** I expected one for each leader to be enough once syncs were shared. Across the network its round grew to
  14 ms, and the median to 53 to 70 ms, against 27 to 30 with four. In my very first run followers fell out of sync, and the
  median passed 500 ms. Eight gave no clear gain for more CPU.
- **Fewer request and network threads** (3 and 2) showed no gain.

I also expected the CPU to fall with the syncs, and it fell only by a fifth. Producers and fetchers are clocked by their
answers, so quicker answers bring more and smaller requests. The profile that is left is flat: appending to segment files
16%, the journal 10%, socket writes 7%, and no other item over 4%. This is with messages still sent in pieces.

## How it works

The hooks are in `KafkaHooks`, which defines three of Kafka's classes before Kafka loads them. No agent is needed.

- An append writes the segment as ever, and then adds the file's name, the position and the bytes to the journal.
- The leader's high watermark waits for the leader's journal, and a follower's next fetch for the follower's. The leader
  does not wait before it serves a fetch, so all three disks sync at once. Consumers, offset commits and transaction markers
  all follow the high watermark, and needed nothing of their own.
- Entries are physical, so a replay is harmless to repeat and need not know Kafka's formats. It runs before the node tells
  its peers where its logs end, so the [recovery protocol](kafka-old-disks.md) sees a whole disk.
- Only an active segment has entries. Before a roll, a cut or a rename, the segment is synced and its entries are voided.
  Compaction and retention therefore never meet one.
- Two files take turns and are written over in place. The full one is freed by syncing its segments in the background.
- A start syncs every partition's last segment. A killed process leaves appends in memory that never reached the journal.
- A failed sync stops the process, since Linux reports a lost write only once.

A follower can now hold a record that its leader loses in a power cut. Nobody was told of that record, and Kafka's leader
epochs settle it as they do for any broker that does not flush.

## Power cuts

The power of all machines was cut at once, under 30,000 events a second with consumers, offset commits and transactions.
`Ledger` then checked everything that the brokers had promised.

| Brokers | Then | Acknowledged | Seen | Transactions | Offsets | Lost |
| --- | --- | --- | --- | --- | --- | --- |
| 3, segments of 4 MB | Third disk wiped | 821,874 | 822,164 | 290 | 2,688 | 0 |
| 3, segments of 4 MB | Third disk wiped | 3,451,941 | see below | | | 0 |
| 3 | First disk wiped | 3,670,437 | 3,671,747 | 1,310 | 11,708 | 0 |
| 5, segments of 4 MB | Fifth disk wiped | 1,504,215 | 1,504,591 | 376 | 4,871 | 0 |
| 3, **with the syncs taken out** | No disk wiped | 2,635,842 | 2,636,543 | 731 | 8,412 | **1,599,747 acknowledged** |
| 3, no cut | One disk filled up | 2,840,718 | 2,841,242 | 617 | 8,976 | 0 |

In the third cut, replay gave one broker 50 MB back. The broker with the full disk stopped by itself and was started again
once there was room; no send failed, and the p99 of those seconds was 0.9 s.

`GroupCommitTest` does the same to Kafka's real log classes on a disk that remembers its syncs. I took out six steps one
at a time. Five made it fail; the sixth, voiding on a rename, did not, and has its own test now.

**The first cut found an older fault.** Afterwards no consumer of a new group started. The wiped node had been every
partition's last leader, and handed over those of which a peer had more. It kept the empty ones, and Kafka never elects a
last leader whose disk has a new id. No test had an empty partition. A missing copy now ranks below an empty one.

## What is left

The median met 15 ms only at light load: 15 to 20 ms at 30,000 events a second in the quieter minutes, and up to 53 ms in the
busier ones. At 120,000 it was twice the goal. At 150,000 the fetchers spent four fifths of their time waiting for the
network, and an eighth for the journal. Going lower takes fewer round trips: leaders that push to their followers, or brokers that serve
several requests of a connection at once. Neither was built.
