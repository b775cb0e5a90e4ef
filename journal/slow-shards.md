# Showing the fleet's slowness on one machine

**The problem.** [The whole fleet](whole-fleet.md) held no rate, and two of its causes were guesses: storms of connections, and consumers that write. This page says what one machine shows of each cause, where it lies in the code, and what might cure it. The cures on the databases' side are in [a later page](hedged-reads.md).

```
pmesh bench workloads/studies/slow-shard.json --rate 1000 --share share.gz && pmesh bench-merge share.gz --window starved
```

That study has a round trip of 2 ms, and two shards of three copies. One primary loses 60% of its time for 30 s. Three consumers read one topic: one writes as Tidewell's `trust` does, one does so in batches eight times as large, and one writes no row.

**The evidence is thin: one run,** at `--rate 300 --scale 0.2`, with 35 s of starving, on a machine with a load of 150. That load slowed both shards, so the run shows what slowness sets off, and not what starving alone costs. No promise was broken.

| In those 35 s, with four readers and two consumers that write | The starved shard | The other |
| --- | --- | --- |
| A read: median; p99, ms | 86; 655 | 32; 410 |
| A write | 111; 3,932 | 39; 205 |
| Backends of the fullest copy | 24 to 29 | 20 to 27 |
| New connections; of those to standbys | 41; 18 | 46; 24 |
| Lookups that standbys ran, of 6,267 reads in all | 196 | 227 |

| 1,800 events a second for each consumer | Batches | A batch's p99, ms | Its first event to the sink: median; p99 |
| --- | --- | --- | --- |
| Writes no row | 1,010 | 22 | 246; 1,114 |
| Writes, 64 a batch | 1,019 | 229 | **1,507; 3,146** |
| Writes, 512 a batch | 156 | 393 | 492; 1,507 |

All three caught up after the load ended.

## Storms of connections

The guess was that late statements reconnect, or fall back to the pool. A late statement keeps its pipe (`Pipe.tick`). But two other things connect **to the standbys** when a primary is slow:

- `Steering` sends reads there after a second of answers over 20 ms, and `Standbys` opens a pipe to each. If the first 32 answers are slower than the primary's, or one is 500 ms late, both are closed. After 15 s it all begins again.
- `PrimaryFinder` takes 150 ms without an answer as a sign of a failover. It connects to all three servers, with a thread for each, and asks every 25 ms.

The run fits the first of these: four readers that open two pipes every 15 s make 19 connections in 35 s, and the standbys took 18 and 24. The primaries took as many again, which is not explained. No run has yet told the two sources apart.

Each client decides by itself, and all see the same primary. `beliefs` has 221 readers, so by arithmetic one slow shard adds up to 442 backends to each standby, and about 30 new connections a second while it lasts.
In a ring, a machine has the standbys of two neighbours, which mostly hold the same table. That fits what the fleet saw: three machines, hundreds more backends, and hosts that withheld little.

**Cure.** Keep one pipe to each copy open from the start, and never close it for slowness. Let the finder ask over those. Backends are then level at three for each client, and fewer if a machine's instances share a client.

## A slow shard slows its readers

The starved shard's reads were far over the threshold of 20 ms for the whole window, yet standbys ran only 7% of all reads. The code gives these reasons:

- `Steering` waits for a second, and judges by a mean. A primary that stalls for tens of milliseconds at a time has a long tail and a low mean.
- A standby's answer needs a round to both standbys first. If anything was written meanwhile, it also waits until the *primary* shows that (`EarlyAnswers`), and the lease comes from the primary too. So a busy shard's standby is seldom faster than its starved primary, and then rests for 15 s.
- The baseline never reads from a standby.

**Cure.** Take the primary off that path: have it announce the position that it has acknowledged, with its lease, so that a standby can answer by itself. Then repeat each read that is late on the other copy. Writes need the role to move, which no keeper does for a lack of cores.

## Consumers that write

`PollLoop` calls the handler on its own thread, and the stand-in's `Batches.handle` waits there for the batch's writes. `Rows` sends one JDBC batch to each shard, by the pool, and waits for all. So a consumer's rate is its batch over the time of its slowest shard, and batches do not grow with a backlog.

| At 400,000 requests a second | Events a second for one reader | It falls behind if a batch that writes takes, on average |
| --- | --- | --- |
| `trust`: 64 a batch, and one batch in four writes | 5,900, or 10,250 where a queue has one reader | 44 ms, or 25 |
| `tastes_feed`: the same | 3,800 | 68 ms |
| `segments`: 100, and all write | 2,550 | 39 ms |

In the run, the consumer with small batches lagged six times as far as the one that writes nothing, at a third of such a reader's events. With large batches it lagged twice as far. A starved primary alone adds 24 ms to the mean at a share of 0.6, and a batch meets every shard of its table.

**Cure.** Keep several batches under way, with a queue for each shard so that a key's writes stay in order. The adapter already holds a commit until the stages that a handler began have ended, so most of that is the stand-in's and its baseline's.
Writes that wait for one shard should then go as one statement. A shard that cannot take its share at all still needs its role moved.

## Wake-ups

In the run's first 10 s, a request of one step put services' threads on a core 4.6 times, leaving out the compilers. Eight instances had 376 threads.

| Threads | The SQL client's loop | The event loop | `pmesh-primary` | `pmesh-hand-over` | Consumers | The producer | Leases |
| --- | --- | --- | --- | --- | --- | --- | --- |
| How many | 6 | 8 | 36 | 8 | 3 | 1 | 8 |
| Turns a request | 0.95 | 0.87 | 0.83 | 0.33 | 0.30 | 0.20 | 0.19 |

So the finder, which does no request's work, woke as often as the event loop. A quiet machine would have fewer of its threads, and the main job was not counted.

**Cure.** Put the SQL client's pipes and the producer's socket on the instance's event loop, which saves two hand-overs for each statement or emit. Give the mesh's timers one thread, and stop the finder's tick of 50 ms for each shard while nothing waits.

## An emit

This was not shown. On a quiet machine with no delay, an emit of [the main job](real-computing.md#the-main-job-before-and-after) took 8 ms in the baseline and 10 with the mesh. The run above was too crowded to say what 2 ms adds.
[An earlier rig](emits-on-a-network.md) split that into three and a half rounds of the followers' fetch, of which the producer's one request in flight is the first one and a half. So the producer's side can save at most that, and the rest is the brokers'.

## What failed

Six runs on a quiet machine were to give these figures, three of them with no reads from standbys and two producers for each instance. I gave each 130 s, by a guess at its start, and all six were cut short with no output. They should have been timed once first.
