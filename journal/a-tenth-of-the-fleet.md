# Carrying a tenth of Tidewell

## The problem

The goal was 40,000 requests a second on 200 cores with a p99 of 100 ms, and then ten times that. d6bc6f4 had carried 24,000 to 32,000 at a p99 of 300 ms.
The parts have their own entries: [the brokers' syncs](group-commit.md), [the services](service-hand-offs.md), [compiling](jit-compilers.md) and [the audit](audit-frames.md).
This one is what the whole did. The goal was missed, so the full size was not run.

## The roofline

At 40,000 a second, 200 cores give a request 5 ms. The floors are about 0.6 ms in the services, and by estimate 0.1 in the brokers and 0.15 in the databases. So cores should be
no limit. The wait has a floor too. The commonest request makes two emits in a row, three reads and five calls. With a round trip of 3 ms and two round trips and a sync for an emit, that is about 25 ms.

The machines were far from that. A request took 2.4 to 3.6 ms in our processes, and the network's tunnel took about one core more of every eight.

## The runs

All on the same 26 machines, guarded, with 25,000 tables and a tightening every 3 s. The rate rose in steps after 110 to 130 s of warm-up. A cell is the share completed, and the p99 in ms
where under 1% failed. One run a line, in this order, over two hours. Runs 1 and 2 lack the share of one machine, whose judge outlasted the brokers.

| Run | Build and layout | 24,000 | 30,000 | 36,000 | 42,000 | 48,000 | CPU a request at 24,000, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Event loop, journal, near routing, shallow inlining. 6 brokers, 4 shards, 13 machines of services | 99.2%, 678 | 97.1% | 86% | 86% | 70% | 3.9 |
| 2 | And audit frames, tables spread by load. 3 brokers, 4 shards, 16 | 100%, 239 | 99.9%, 303 | 99.9%, 448 | 96.5% | 87% | 3.8 |
| 3 | And `--pin`, with 24 connections to a shard for 8 | 99.9%, 336 | 98.3% | 87% | 85% | 83% | 3.5 |
| 4 | d6bc6f4. 6 brokers, 4 shards, 13 | 54% | 54% | 48% | 45% | 45% | 7.3 |
| 5 | 8 connections, no `--pin`. 3 brokers, 5 shards, 15 | 100%, 235 | 100%, 325 | 99.5%, 529 | 98.5% | 95.5% | 3.6 |
| 6 | The release, laid out as run 5 | 100%, 220 | 100%, 267 | 99.96%, 328 | 99.99%, 385 | 97.2% | 3.5 |

After run 6 I took the rate as reached. The goal's own run, a level 40,000 for 60 s on the same build and machines, then completed 95.3%, with writes waiting up to their deadline. A step of 14 s proves little.

The CPU is for a completed request. d6bc6f4 was overloaded and still compiling, at 1.8 ms a request, so its figure overstates what it needs when warm: at the last step it was 4.7 ms.
These hosts were slower than those on which it once held 24,000. It ran only once, and with the six brokers that it needs.

- **Three brokers are enough now.** Six were 45% busy, and three 57%. The machines that this freed went to the services.
- **A request gets cheaper as the rate rises,** from 2.5 to 1.6 ms in the services, since more share a wake-up. So the service machines are about 75% busy at every rate from 24,000 on, and what grows is the wait.
- **The services' profile is flat.** At 30,000 a second the event loops took 49%, the database threads 18%, Kafka's producers 11% and the generator 8%. Across all of them, waking and switching threads was 17%, and no Java method had over 1%.

## Spreading the tables

The old layout dealt each table to two shards in turn, and kept one shard in 16 for the warehouse. Of four shards, that one was 3% busy, and another had a fifth more work than the rest.
Now each table gets a stretch of the shards as long as its load. In run 2 the four were 50 to 64% busy. It ran together with a new layout, so its gain by itself is unknown. The price is that
a busy table spans more shards in a large fleet, and that the warehouse's shard, which is the slowest to load, now also takes live rows.

## More connections were worse

From 42,000 on, the p99 of a read went to the deadline, and I took that for too few connections: 8 at a round trip of 5 ms are 1,600 statements a second. With 24 the same happened at 30,000.
A shard then had 900 processes, and spent more time in the kernel than in PostgreSQL. `--pin` was on as well, so the two are not told apart. A fifth shard did help. The shards' machines were never over 75% busy,
and the tunnel's process stood at about 60% of a core on every busy machine, so I suspect the rate of packets. That is not proven. Reads of different requests cannot share a statement, since the guard would join their labels.

## Keeping instances on their cores

Switched every 15 s within one run at 30,000 a second, with processes dealt to cores by their load:

| | Services' CPU, µs | p99, ms |
| --- | --- | --- |
| Anywhere, three times | 2,133; 2,151; 2,135 | 327; 280; 334 |
| On four cores | 2,161 | 270 |
| On two, twice | 1,980; 2,036 | 263; 241 |
| On one | 1,842 | 368 |
| `SCHED_BATCH`, twice | 2,123; 2,142 | 272; 217 |

One core saves 14%, and the p99 is lost in the noise. `--pin` stays off.

## Six violations that were a clock

Run 5 reported six deliveries after a fence. All were on one machine, and the five that the result shows came 100 to 105 ms after the acknowledgement. The checker allows the clocks 100 ms. Measured right afterwards by
round trips, that machine's was 168 ms ahead of the admin's, so they had come about 65 ms *before* it. The machines' clocks drift apart by up to 3 ms a minute. Later runs set them first. The run's own "hop" had shown the drift all along, as a p99 that grew from 55 to 110 ms, and I first took that for a stalled event loop.

## Faults, ten times each

At a level 22,000 a second, every 50 s: a broker is killed for 2 s, 14 s later the roots' leader, 6 s later a broker is frozen for 4 s, 9 s later a warden for 3 s, and 5 s later 9 instances are killed.

The first run failed 1.11 million of 11 million requests, though a small fleet had lost almost nothing. Five of the freezes stopped all traffic for 5 s. In those the frozen broker was not the one killed before, and producers were told
that there were too few replicas: 18 s after its restart, the killed one was not yet back in sync. That grew worse as the logs grew. After a crash Kafka reads each partition's last segment, which at 1 GB was all of it. When it did return, it failed up to half of the requests for several seconds.
My explanation is that a partition which has caught up shares fetches of 10 MB with those that have not.

Segments of 64 MB, eight threads for recovery, and fetches of 256 KB a partition went in together, and the same schedule ran again. It failed 0.44 million. Failed requests, in thousands:

| | Before | After |
| --- | --- | --- |
| Broker killed | 2.2, 0.2, 0.3, 4.0, 0, 0, 0, 0.1, 0, 0 | 4.0, 0.7, 1.9, 0, 0, 15.5\*, 0, 0, 0.2, 0 |
| The 11 s after that | 0.1, 0, 0.4, 0, 0, 0, 0, 0, 0, 0 | 0.1, 21, 0.7, 0, 40\*, 1.1, 0, 0.6, 1.9, 0 |
| Leader killed | 0.5, 2.6, 22, 0.8, 0.1, 0, 0, 0, 0, 0 | 0.3, 29, 0, 0, 26\*, 0, 0, 0, 0.6, 0 |
| Broker frozen, and back | 29, 52, 57, 19, 135, 125, 0, 120, 117, 119 | 21, 40, 1.0, 9.4, 46\*, 9.5, 4.7, 34, 19, 6.5 |
| Warden frozen | 20, 0.3, 0, 0, 0, 41, 0.1, 21, 40, 33 | 0, 5.2, 0, 0, 22\*, 0, 0, 2.1, 0, 0 |
| Instances killed | 1.3, 0.3, 0.3, 0.1, 0.4, 4.4, 2.3, 31, 9.3, 17 | 0.4, 7.0, 0.3, 0.1, 14\*, 0.2, 0.2, 0.3, 0.1, 0.3 |
| Their return | 0.4, 0, 0, 0, 0, 0, 42, 42, 0, 0 | 0, 8.1, 0, 0, 45\*, 0, 0, 0, 0, 0 |

\* For 50 s a fifth of all requests failed, whatever the fault, and most failures named a wait for a database connection. It began 3 s after a broker's kill and ended by itself. I did not find the cause.

The faults are close enough to overlap, so a cell also holds what the one before left. Most of a freeze's cost now comes when the broker wakes, not when it stops. Neither run broke a promise.

The first run also found a fault of the stand-in: 3 of 90 restarted instances died, since their main thread had taken a label from its rehearsal and could then not write a file. None did in the second.

A run between these two was lost. The warehouse's shard was still loading when the warm-up began, a live upsert made a row first, and the load failed on the duplicate key. That probably also explains
the run lost in [scale.md](scale.md). It is not mended: leave two minutes for the start. That shard was also 14 and 17 s late for the warm-up of run 6 and of the second run of faults, with no harm seen.

## The figures of the sixth run

```
pmesh bench workloads/tidewell.json --scale 0.1 --rate 24000 --warmup 130 --topology topology.json ...
```

That is 182 instances and 25,000 tables, guarded, with a tightening every 3 s, on [many machines](../docs/workloads.md#many-machines). The file's faults were taken out, and its `rate` was
replaced by steps of 14 to 20 s. The topology has `"queues": 1, "shards": 5`: three control nodes of 5 cores, and 3 brokers, 5 shards and 15 machines of services, each of 8 cores.
They are virtual and share their hosts, so their speed drifts by up to a factor of two. Their network is a tunnel with a round trip of 3 ms, which takes about a core of each.

| Requests a second, in one run | 24,000 | 30,000 | 36,000 | 42,000 | 48,000 |
| --- | --- | --- | --- | --- | --- |
| Completed within their deadline | 100% | 100% | 99.96% | 99.99% | 97.2% |
| Wait, ms: median; p99 | 75; 220 | 92; 267 | 91; 328 | 96; 385 | 125; failed |
| An emit's median wait, ms | 40 | 48 | 43 | 38 | 39 |
| CPU a completed request, µs | 3,450 | 2,920 | 2,610 | 2,360 | 2,220 |
| Of that: services | 2,389 | 2,050 | 1,830 | 1,638 | 1,526 |
| Databases | 376 | 358 | 353 | 319 | 329 |
| Brokers | 297 | 227 | 194 | 186 | 181 |
| JIT compilers | 183 | 112 | 91 | 83 | 64 |
| Load generators | 156 | 128 | 105 | 88 | 83 |
| Control nodes | 48 | 40 | 38 | 40 | 32 |

A separate run at a level 40,000 for 60 s, after 150 s of warm-up, **completed only 95.3%**. So the step of 42,000 is not a rate to count on. Neither run broke a promise.

![Requests completed and their wait, against the rate offered](scale.png)

Release 0.1.0 ran once on the same machines, with six brokers and four shards. It completed 13,000 to 21,000 a second, at 7.3 to 4.7 ms of CPU each.

**The limits.** The wait is mostly two emits in a row, and queueing on service machines that are 70 to 85% busy. From about 40,000 a second, statements wait for connections to the shards.
The services use nearly three times their [floor](service-hand-offs.md#the-roofline), with no single hot spot.

**The tax** is 1.32 ± 0.12, or 187 ms against 142, and the CPU ratio 1.19 ± 0.01. That is one run of `bench-turns --rate 20000 --turns 10 --warmup 170` at a level rate. Both goals are 1.05.

In the run of steps, 33 tightenings took 150 ms at the median. The first took 418 ms, and the slowest other 196. At the level 40,000, four of 20 took over the goal of 250 ms, and 488 at most.
