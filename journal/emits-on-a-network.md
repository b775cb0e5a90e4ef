# What an emit waits for on a network

## Problem

On a tenth of the fleet an emit took 24 to 34 ms at the median, and the [gains on loopback](emits.md) did not show. Nothing said where the time went.
Each topic also lay in one queue, so at full size every gateway would write to six queues, and a broker would have about seven times as many of them.

## The parts

A busy broker now logs its waits. A rig put three brokers, 120 producers and 36 consumers behind a tunnel in user space, with round trips of 2 ms, at 300,000 events a second.
It gave the fleet's median. The rig and its switches are in the commit "Try fewer hand-overs and larger packets in the brokers".

| Mean, ms | The rig, one fetcher a leader | The fleet after the changes below: its best and worst 20 s of three brokers |
| --- | --- | --- |
| In the producer, for a batch's first record | 11 to 14 | |
| To the leader and back | 2 | |
| The leader's queue, append and answer | 0.8 to 1.2 | 0.4 to 2.0 |
| **Held for the followers** | **14 to 16** | **11 to 27** |
| A follower's round | 7.4 to 8.8 | 5.8 to 13 |
| Of that: the fetch; appending; the sync | 5.0 to 5.4; 0.8 to 1.9; 1.5 | 4.6 to 8.1; 0.4 to 1.6; 0.6 to 3.7 |

A write waits for the next round of the slowest fetcher that it needs, and then through that round: about two rounds. A record first waits for half of the request before it.
So **an emit is about three and a half rounds.** A round of 7 ms is longer than the beat of 4, which is why the beat gained nothing here.
The floor of two round trips and a sync is 5 ms.

## Options

One quiet machine of 32 cores, switched every 4 s in two runs. Each figure is from the first run; then the second, which also had ParallelGC with a young generation of 600 MB, and six network threads.
The same setting varied by 4 ms within a run, so only CPU and packets tell the rows apart.

| | Median, ms | p99, ms | Brokers' cores | Packets a second, thousands |
| --- | --- | --- | --- | --- |
| Before: four fetchers a leader | 28 to 32; 23 to 26 | 57 to 83; 42 | 9.2 to 9.6; 9.0 to 10.4 | 61; 64 |
| No beat | 32; 23 | 81; 48 | 9.6; 9.5 | 61; 67 |
| Three TLS records a packet | 31; 27 | 72; 48 | 9.1; 9.0 | 42; 44 |
| Followers' fetches on the network threads | 29; 32 | 65; 63 | 8.9; 8.6 | 61; 59 |
| Those and writes | 30; 26 | 70; 44 | 8.0; 8.3 | 60; 63 |
| Two fetchers | 35; 26 | 70; 41 | 8.6; 8.0 | 56; 61 |
| One fetcher | 34; 32 | 59; 54 | 6.5; 6.5 | 55; 55 |
| Two fetchers, large packets, all fetches and writes on the network threads | 36; 26 | 75; 51 | 7.4; 6.8 | 36; 42 |
| The same with one fetcher | 30; 25 | 57; 44 | 6.0; 5.8 | 37; 40 |

Chosen: two fetchers, large packets, ParallelGC, six network threads, and writes and consumers' fetches on those.

- I expected fewer hand-overs between threads to shorten the round. They only saved CPU: the queues were a tenth of a millisecond.
- Followers' fetches stay with the handlers, since they wait for the leader's disk. One that hangs would take the network threads with it.
- One fetcher is cheapest. But it was twice as slow [on a fleet](group-commit.md) once, and one thread then does all of a follower's work for a leader.

The chosen set was not timed as a whole in the rig, nor with a throttled broker. In a second run on the fleet, writes were held for 9 to 17 ms.

A producer with `home.broker` is no longer woken for a new batch while its request is out. That was not timed by itself; by a profile it can save at most 1% of the services' CPU.

**Not built.**

- Leaders that push. That would save about one round of the two. Kafka's checks of epochs, diverged logs and copies in sync all hang on the fetch, and would have to be made again.
- Acknowledging with two copies of three, which alone would hide a slow follower. Kafka elects any copy in sync, so it would lose records.
- Two requests of a connection at once. By arithmetic that saves a fifth of the median, and costs the brokers a quarter more CPU.
- Compression. The stand-in's payloads are noise.

## A round that misses its beat

A follower had its leader hold each fetch until the next beat, also when the round had already taken longer than a beat. By arithmetic that adds up to 2.5 ms to the mean round. Such a fetch is now not held.
A fixed pace holds it as before. A fetch of 48 KB was never held, so this gains nothing at a fleet's highest rates.

Nine producers sent 10,000 events a second, and the rule was switched every 4 s. The machine's load was 60 to 76, so the waits are long and only neighbours compare.

| Four pairs, before → after | Median, ms | Brokers' cores, mean |
| --- | --- | --- |
| Round trips of 2 ms | 52 → 53, 54 → 44, 66 → 42, 60 → 51 | 2.8 → 2.9 |
| Loopback | 23 → 26, 22 → 21, 21 → 21, 23 → 16 | 4.2 → 4.3 |

## A second search

The fleet's emit was 25 ms, so I tried what was left. Three brokers with two fetchers a leader, 36 producers and 24 consumers ran on ten cores, at 60,000 events a second and with round trips of 2 ms. The variant changed every 3 s.

A follower's round was 5.1 ms: 4.1 to fetch, 0.2 to append and 0.8 to sync. A write was held for 9.1, or 1.8 rounds, and took 11.4 from its producer and back. An emit is one and a half of those, since it first waits for the request before it. So the earlier account holds. Lingering and the disk are each about 1 ms of it.

| Mean of five medians, first run | Wait, ms | Brokers' cores | Clients' cores |
| --- | --- | --- | --- |
| Before | 19.8 | 4.5 | 1.3 |
| **At most a few commits a second** | **18.6** | **4.2** | 1.3 |
| The leader answers a follower before the writes that it releases | 20.4 | 4.6 | 1.3 |
| Both | 17.9 | 4.3 | 1.3 |
| No beat | 21.3 | 4.6 | 1.3 |
| Followers' fetches on the network threads | 21.3 | 4.4 | 1.3 |
| Two connections a producer, in turns of 5 ms | 22.0 | 4.7 | 1.6 |

A second run met a noisy host. These are its medians in ms, without its worst round. All but the first row have few commits.

| | Four rounds | Brokers' cores in the first |
| --- | --- | --- |
| Before | 19.6; 18.8; 25.9; 29.2 | 4.5 |
| **Few commits** | **16.3; 17.9; 23.2; 25.9** | 4.3 |
| Five connections a producer, in turns of 3 ms | 18.3; 26.4; 44.3; 190 | 4.2 |
| A fixed beat of 8 ms | 23.3; 23.8; 24.7; 41.7 | 3.3 |
| Of 10 ms | 21.6; 38.1; 19.7; 40.4 | 3.2 |
| Of 12 ms | 19.5; 56.1; 29.3; 37.4 | 3.3 |

- **Only the commits' pace is kept.** A consumer committed after each batch, and those were a tenth of the brokers' writes. The rig's consumers made two a second, and the adapter's make four. It gains 1 to 3 ms, which is near the noise, and costs a crash a quarter second more of repeats.
- I expected more connections to save a third. They cost the clients up to half as much CPU again, and collapsed when the host took cores away, which is a fleet's usual state.
- I expected a long beat to put producers and followers in step, so that each write takes one beat. It saved a quarter of the brokers' CPU, and no time.
- The patch that answers followers first is the commit "Try answering a follower before the writes that its fetch releases". A leader spends only 0.3 ms on a fetch, so there was little to gain.

**The limit of 5 ms is missed by three to four times.** What stands in the way is that a fetch is both a follower's acknowledgement and its only way to get records, so a write waits for a round and then through one. Leaders that push would save 0.8 rounds of each write, or about 6 ms of an emit by arithmetic.

In the stand-in, with 9,800 events a second, a broker that lost 60% of its time for 20 s failed no request. Their p99 was 96 ms, against 35 when calm. Its death 10 s later failed none either, but it may still have been standing aside.

## Connections

Every queue now has a share of each topic. An instance writes to one queue, and as a rule reads from one. With a queue for each tenth of the fleet, every queue has a tenth's connections and requests.
`SpreadTest` counts the producers. The price is that a queue which is wholly lost stops all events of its instances, where it stopped one topic of all.

## A third search: wake-ups

On [the whole fleet](second-fleet.md) an emit took 35 to 52 ms, with brokers half idle and hosts that withheld a sixth of their time. My guess was that each wake-up in a follower's round waits for the host.

The rig had round trips of 2 ms, 36 producers and 20,000 to 40,000 events a second. It is in the commit "Try fewer wake-ups in a follower's round, and four connections a producer".
Turns of 3 s showed a gain of 45% that was only noise. So all its processes now change the variant together every 400 ms, and each figure below is of 30 to 50 s of such turns.

**It shows the fleet's waits, and they are the same three and a half rounds.** What a starved machine changes is the round.

| Mean over all variants, ms | Eight cores of its own | Among 60 to 200 other busy threads on 24 cores |
| --- | --- | --- |
| A follower's round: to fetch; to append; to sync | 5.5; 0.3; 1.9 | 12.3; 0.6; 4.0 |
| Of the fetch, in the leader | 1.3 | 3.9 |
| A write is held | 16 | 36 |
| An emit's median | 21 to 27 | 61 to 74 |

| The median, over that with no change | Eight cores | Crowded |
| --- | --- | --- |
| A follower syncs on its own thread, which saves two wake-ups | | 0.86 to 1.16, in 15 pairs |
| The journal's thread no longer syncs a part of a round first | | 0.98; 0.87; 1.02 |
| Both | 1.03; 1.00; 0.96 | 1.01; 0.84; 1.02 |
| Followers' fetches on the network threads, which saves two more | | 0.86 to 1.04, in 6 pairs |
| All three | 0.96; 1.01; 0.92 | |
| Four connections a producer, each with one request in a turn of 6 ms | 1.32; 1.25; 1.32 | 1.48; 1.75; 1.54 |
| One fetcher a leader for two, in two rigs side by side | | 0.93; 0.99; 0.97 |

**None is kept.** The first three gain about 4%, which is within their noise. Beyond the leader and the delay, a fetch still takes 2 to 6 ms, in the tunnel and in waking the follower.
I expected four connections to save the half request that a record waits in its producer. They quadruple the requests and the batches, and lost more than that.

What stands in the way is as before: a write waits for two rounds of the slower follower. Only leaders that push, or confirming with two copies of three, would change that. The first is a new protocol of replication, and the second needs elections by the longest log.
