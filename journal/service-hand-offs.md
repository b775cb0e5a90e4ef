# Hand-offs in the services

The stand-in's services took 60% of all CPU. A request woke about 21 threads and spent 1,900 to 2,500 µs there, for 220 µs of
declared work. I expected that removing the wake-ups would remove most of the rest. It removed a quarter.

## The roofline

A request of the evening peak is one entry, 2.29 calls, 1.8 statements and 7.55 events. These counts are arithmetic.

| In the services, for one request | Wake-ups | System calls | Packets sent |
| --- | --- | --- | --- |
| 3.29 requests and 2.29 replies arrive, each with a wait, a read and one write | 5.6 | 17 | 5.6 |
| 1.8 statements, if the driver ran on the event loop | 1.8 | 5 | 1.8 |
| Events out and in, in shared batches | about 1 | about 3 | about 1 |
| The floor | 8.4 | 25 | 8.4 |
| JDBC blocks, so a statement also wakes its thread and then the loop | +3.6 | +9 | |
| Kafka's producer has a thread of its own | about +1 | about +2 | |

With warm caches a call costs 13 µs for both ends. The declared work, 36 system calls and the libraries then come to about 600 µs.

## How it was measured

On virtual machines of 8 cores (AMD EPYC, 1 MB of L2 a core), whose speed differs by up to twice between hosts and minutes. Most runs
used a cut-down evening peak: its three commonest requests and three consumers, on ten instances. Two builds ran **side by side** on one
machine at 500 requests a second each, or a setting was **switched** every 4 s within one warm run. CPU and wake-ups come from each
thread's `schedstat` and voluntary switches, without the compilers. Profiles are async-profiler's, with the kernel's frames.

## Each change by itself

| Change | Services' CPU, of what it was | How | Kept |
| --- | --- | --- | --- |
| One event loop for sockets, handlers and callbacks; steps go on from Kafka's and the database's threads | 0.76 and 0.80 plain, 0.74 and 0.79 guarded. Wake-ups from 23 and 26 to 7 and 8 | Side by side | Yes: `EventLoop` |
| Brokers gather a consumer's records for a quarter of its wait | 0.93 and 0.94 plain, 0.97 and 0.98 guarded. The consumers' threads took 0.52 to 0.83 | Side by side | Yes: the adapter's default |
| Fixed flow-control windows, in the same runs | The loop took 0.99 to 1.03 | Side by side | No |
| Calls stay on their machine | 0.95. Whole machines 0.91, TCP segments 0.90 | Evening peak on four machines, one run each | Yes: `Shares` |
| Each instance's threads on one core | 0.77 to 0.86 in eight runs, and 0.80 as built | Switched; then one run after another | As `--pin` |
| The same on two cores; on four | 0.91 to 0.96; 0.91 to 0.99 | Switched | No |
| `SCHED_BATCH` | 0.93 to 1.03 | Switched | No |
| At most one round of the loop in 1 ms; 2 ms; 4 ms | 1.01 to 1.04; 0.96 to 1.06; 0.88 to 0.93 | Switched | No |
| No recycler and no bounds checks in Netty | 0.98 | Side by side | No |
| The JVM's own, deeper inlining | 0.94, with 2.8 times the compiling after 110 s | Side by side | No |
| The generator's loop times its requests | The generator took 0.82, and woke 0.8 times for 2.0 | Side by side | Yes |

The loop and Kafka's settings serve both sides alike, as do all the others. None of this is the mesh's gain.

The guarded runs of the first row shared a machine that compilers had filled. There the one loop got less of it than the old build's many
threads, and completed fewer requests in time: 8,153 against 9,317 of 9,934, and 9,852 against all.

The whole evening peak, guarded, at 3,000 requests a second on four machines, one run after another. The later two builds also have the brokers'
group commit and a cheaper audit and agent, and all have the same shallow inlining. Every request completed, with no violation.

| µs a request | Services | Generators | Whole machines | p99, ms |
| --- | --- | --- | --- | --- |
| Before, two runs | 3,012; 2,924 | 284; 260 | 6,650; 6,822 | 150; 104 |
| After | 2,186 | 227 | 5,381 | 87 |
| After, with `--pin` | 1,741 | 177 | 4,815 | 85 |

That is 0.74 of the services' CPU, and 0.59 with pinning. The goal was half, and is missed. On a tenth of the fleet, one run with `--pin` and
24 connections to a shard collapsed at 30,000 a second, where 8 connections without pinning had held 36,000. Its shards had 2,400 backends.
So do not take pinning's gain for granted near saturation.

### What the rest is

Wake-ups were near their floor, and a hop of `hot-deep.json` still cost about 400 µs against 13 in a tight loop. I suspected code that
was not compiled yet. But 95% of the Java samples were in fully optimized code, and no Java method had 1% of the samples: the first
were the stubs for interface and virtual calls, which are loads that miss. Two more things point to cold caches, though these machines have no counters to prove it.

- The same code gets cheaper with the rate: 2,571, 1,856 and 1,415 µs at 800, 1,400 and 2,000 requests a second, on three machines.
- Keeping a process on one core saves a sixth, with as many wake-ups as before. The database's threads, which hand over twice, save a third.

So the services are at about 2.3 times the floor on a busy machine and 4 times on a quiet one, and the distance is the price of
running a lot of code once for each wake-up. A guarded profile at 800 a second:

| gRPC, Netty and its TLS | Kernel | Mesh | Kafka's client | Declared work | Stand-in and recorder | JDK's TLS | JDBC driver and pool |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 32% | 24% | 10% | 10% | 9% | 6% | 4% | 2% |

**Pacing** was the direct attack on that: pause the loop, so that each round finds more to do. Under 4 ms the pause cost as much as it
saved, being a wake-up itself. At 4 ms it added 11 to 45 ms to the p99, and a saturated machine batches by itself anyway. The commit
"Try pacing an event loop's rounds" has it.

**Pinning** is off by default because it takes the machine for its own. With cores dealt out blindly and compilers pinned too, the p99 was
up to 1.7 times worse. With compilers free it was 0.84 to 1.13 times, and `--pin` also deals by load and frees a process that fits no core.

### One loop is one core

A ranker at 3,400 calls a second would fill its loop with declared work alone. Several loops would split each connection's batching, and a
pool for all computing would bring two wake-ups back. So `orWhenBusy` computes in place while the loop has lately used under half a core, and
hands over otherwise. With 2,000 µs a call, `overload.json` ran its computing in the pool and completed 1,500 requests a second.

On 32 cores the busiest loops were then suspected of limiting the whole machine, so `EventLoop` got several threads, and callers a connection to each.
I tried it on three instances, where a request makes two calls and four events. Each row is one machine, one run after the other:

| Requests a second | One loop: services' µs, p99 ms, the gateway's loop | Several | Loops in the gateway |
| --- | --- | --- | --- |
| 5,000 | 473, 20, 71% busy | 608, 24 | 4 |
| 5,000 | 539, 25, 73% | 701, 43 | 5 |
| 9,000 | 377, 65, 87% | 500, 50 | 8 |

A fourth machine, whose host withheld 35% and then 4% of its time, completed 20% of 9,000 a second with one loop and 89% with six.
Several loops cost 30% more, because a loop that is behind shares its wake-ups and packets, and they bought little where the host was
steady. My first threshold was therefore too low. An instance now gets a second loop at about 3,000 such requests a second. Whether that
raises the capacity of 32 cores, I have not measured.

### Short tasks stay on the loop

With real computing, the baseline handed a quarter of its tasks to the pool though no loop was full: any 2 ms of unbroken work counted as over half a core. Each task also read its thread's CPU clock, which took 18 µs a request.
Tasks now get what the loop's other work leaves of three quarters of a core, and that clock is read every 50 ms.

| The baseline at 6,000 a second on 32 cores, for each request | Workers' µs; their wake-ups | Loops' and workers' µs | All wake-ups of both |
| --- | --- | --- | --- |
| Before, one run | 162; 0.82 | 1,135 | 3.35 |
| After, two runs on another machine of the kind | 2; 0.01 and 1; 0.00 | 1,027 and 980 | 3.42 and 3.57 |

So it saved about a tenth of that CPU, and no wake-up: a loop that hands nothing over sleeps more often. The p99 stayed at 44 ms. The guarded side still hands over 0.7 tasks a request, as its busiest loops do reach the limit.

### Not built

- **One long stream for a peer's calls.** An earlier prototype gained nothing by itself. A stream also has one zone, so its label would
  rise to that of every request on it, and the adapter would need a second protocol with a zone for each message.
- **One statement for several requests' reads.** The guard would join their labels.
- **Native TLS for Kafka and PostgreSQL.** The JDK's is 4% in all, and the native one in gRPC still takes 3%.
- **No deadlines, or no transparent retries.** An earlier prototype without deadlines gained nothing, and a real service wants both.

## Nothing may wait on the loop

The gRPC adapter never did. `FileSink` gained `tryWrite`. Producers run with `max.block.ms=0`, and a send that finds no metadata comes again from a
timer. I missed one at first: a log line that is blocked waited up to 2 s for its audit record. On a loop it is now refused at once, and audited afterwards.

## What the mesh takes in a service

Shares of the services' samples in the mesh's own code, with what it calls in the JDK. The first figure is from before these changes.

| | Cut-down peak | `hot-deep.json` | `many-labels.json` |
| --- | --- | --- | --- |
| Carrying labels through futures and pools | 5.1, then 2.8 | 4.8, then 2.5 | 4.0, then 2.3 |
| Zones, checks and counts | 2.3, 1.7 | 2.1, 1.4 | 2.4, 2.0 |
| Labels: decoding, joining, comparing | 1.3, 1.3 | 1.0, 1.4 | 1.3, 1.6 |
| JDBC guard | 1.2, 2.0 | 0.8, 1.2 | 2.2, 3.1 |
| Exits | 0.9, 1.1 | 0.5, 0.8 | 1.2, 1.2 |
| Audit and leases | 0.8, 0.9 | 0.9, 0.7 | 1.3, 1.8 |
| gRPC adapter | 0.6, 0.7 | 0.9, 1.3 | 0.3, 0.6 |
| Kafka adapter | 0.4, 0.4 | 0.1, 0.1 | 0.3, 0.4 |
| All | 12.6, 11.0 | 11.1, 9.5 | 13.1, 13.0 |

I had expected the adapters' objects, contexts and metadata to lead, and unseen labels on `many-labels.json`. Neither does. The largest row was
the agent's: a weak entry for each future that code makes itself, and a wrapper for each stage. The stand-in now spends no stage on a step
that did not wait, and one future on all copies of an emit. Once the agent kept a future's label in a field, that row fell to 1.5 on the
cut-down peak, and all to 9.8. Making futures through `newIncompleteFuture`, to avoid the weak entry, then gained nothing (2,762 against 2,745 µs).
The largest single method left is the making of JDBC's proxies, at 0.5%.

## Instances that come back cold

One of three instances of two services was killed for 2 s, at 600 requests a second. Two runs each:

| | Failed at the kill | Failed after the return |
| --- | --- | --- |
| Round robin | 9; 9 | 355; 110 |
| A slow start, and a rehearsal before listening | 11; 8 | 0; 0 |

I did not measure the two parts apart. A slow start alone cannot reach zero, since a JVM's first guarded statement takes about as long as a deadline.
gRPC's own least-request and weighted policies are in its xDS module, and neither takes fixed shares, so `Turns` is ours. Its first
form gave a new instance 20% of the calls in place of 5%: when all declined, the call went to the one whose turn it was. It now goes to the most willing.

## One sick store

The entry service had one limit for all requests, and every slow answer lowered it. So requests that waited for a sick shard drove it to its
floor of 24 and then held those places. With one shard's writes hanging for 6 s, at 600 requests a second:

| | Failed | Of those, refused at the door |
| --- | --- | --- |
| One limit | 1,328 | 1,075 |
| A limit for each kind, which stays while some of that kind are quick; a place is freed at the deadline | 386 | 0 |

The 386 are about as many as wrote to that shard. Real overload is still refused at the door: at 5,400 a second on `overload.json`, 7,116 requests
completed, 19,943 were refused and none was late.
