# The runs on 30, 200 and 999 small machines

These are the figures up to d6bc6f4, as they were written down then, with the goals of that time. "Now" means that time.
Their conclusion, that 1,000 machines cannot carry the rate, came from machines of one core: [a tenth of the fleet](a-tenth-of-the-fleet.md) on larger ones
carries more. [Scale](../docs/scale.md) has today's figures.

| Goal | State |
| --- | --- |
| A tightening acknowledged under load: p99 under 500 ms at 1,800 enforcers | Met on 999 machines: the slowest of 39 took 455 ms. Three others waited for dead or cut-off enforcers |
| The same under 1 s at 20,000 | **Missed**: 1.6 s, on one saturated machine |
| With a tenth cut off, within a lease and 1 s | Met: 3.7 s on 999 machines, with a lease of 5 s. For 20,000, see [below](#the-control-plane) |
| A mass start causes no collapse | No start stalled, but they are slow on one machine: 73 s for 20,000 |
| One rule of a 25,000-table policy travels in under 1 KB | Met: 211 to 218 bytes |
| At least 0.85 of the throughput per machine retained beyond 30 machines | **Missed**: 0.72 at 999, and 0.45 with a p99 under 250 ms |
| A tax of at most 1.05 at 200 machines, or within the noise | **Not shown**: 1.13, where the baseline's runs differ by 1.14. At twice that rate it is 1.33 |
| The control plane takes under 1% of the CPU | **Just missed** on 999 machines: 1.05 to 1.14% at the rates that they held |
| No violations | None in 42.6 million transfers on 999 machines, or in 37.7 million of five guarded runs on 200 |

## Measured

### The job on many machines

The machines were virtual, with AMD EPYC cores and 4 GB a core, and shared their hosts with other tenants. Their speeds
differ by up to a factor of two. Their network is a tunnel that uses their own cores, with a round trip of 2 ms or more.
A service machine had one core for about two instances and a load generator, so its JVMs ran without the optimizing compiler.
Compare the sides and sizes with each other, and not with your own machines or with [one of 32 cores](../docs/performance.md).

```
pmesh bench workloads/tidewell.json --scale F --rate N --warmup 60 --topology topology.json ... [--baseline]
```

The file has 25,000 tables and lasts 140 s, with a tightening every 3 s. After 30 steady seconds the policy leader is
killed, and then a tenth of the consumers. Last, the rate rises in steps of 6 s to four times the base.

| Machines | 30 | 200 | 999 |
| --- | --- | --- | --- |
| Control nodes, of 5 cores | 3 | 3 | 3 roots, and 2 cells of 3 |
| Brokers, of 8 cores; shards, of 4 or 8 | 3; 2 | 6; 4 | 24; 16 |
| Service machines; all cores | 22; 77 | 187; 274 | 950; 1,263 |
| `--scale`; instances; members | 0.02; 48; 1.2M | 0.2; 360; 12M | 1; 1,800; 60M |
| Guarded runs | one, at fcd9927 | three, shortly before b5a63c4 | one, at 8a4f253, with `--warmup 55` |
| Base rate, requests/s | 400 | 2,400 | 12,000 |
| At that rate: p50; p99, ms | 37; 105 | 64 to 76; 163 to 204 | 69; 196 |
| Within 250 ms | 100% | 99.88 to 99.97% | 99.85% |
| An emit's median wait, ms | 13 | 26 to 33 | 30 |
| CPU a request, all processes, ms | 22.8 | 25.1 to 25.5 | 24.5 |
| Control plane: cores; share of the CPU | 0.5; 5.2% | 1.4 to 1.6; 2.4 to 2.6% | 3.1; 1.05% |
| **Highest step with 99.9% inside their deadlines** | 1,000 | 4,800 to 6,000 | 24,000 |
| For each machine | 33 | 24 to 30 | 24 |
| **Highest step with a p99 under 250 ms** | 800 | 3,000 to 3,600 | 12,000 |
| For each machine | 27 | 15 to 18 | 12 |
| Most completed a second, in overload | 1,170 | 8,900 to 9,100 | 36,400 |
| Connections of a service machine: median; most | 58; 113 | 128; 249 | 177; 1,038 |

![Request p99 and completed requests against the rate for each machine, and the time of each tightening](scale-999.png)

The steps are coarse. On 999 machines those of 15,000 and 18,000 fell into a partition and its healing, so the rate with a p99
under 250 ms may be higher than 12,000. The run on 30 had steps up to three times the base, and twice the cores for each machine.
A later baseline on the same 30 completed 1,440 a second, with a p99 under 250 ms up to 720. There was no baseline on 999.

**The limits found are the stores.** A producer sends few records a second, so nearly every emit is a batch that three brokers
flush. The wait for that grows with the rate: on 999 machines its median was 30 ms at 12,000 requests/s and 66 ms at 24,000. From 30,000
the three busiest shards were above 80% of their CPU, and the p99 of a read rose to 0.9 s. The median service machine was then about 60% busy.

### The tax on 200 machines

Baseline and guarded ran in turn, three times each, on the file without its seconds 30 to 95 and its later tightenings. The base
rate is 80% of the baseline's capacity. Each steady window has 72,000 requests, and none of them failed.

| | Baseline | Guarded | Ratio of medians |
| --- | --- | --- | --- |
| At 2,400 requests/s: p99, ms | 166, 146, 155 | 163, 204, 175 | **1.13** |
| p50, ms | 65, 55, 60 | 64, 76, 64 | 1.07 |
| p99 of audited requests, ms | 199, 170, 189 | 200, 236, 213 | 1.13 |
| CPU a request, all processes, ms | 22.7, 21.5, 22.0 | 25.1, 25.4, 25.5 | 1.16 |
| At 4,800 requests/s: p99, ms | 286, 286, 264 | 411, 379, 315 | 1.33 |
| Capacity: 99.9% within 250 ms | 3,000 each | under 2,400 twice, by 0.03% or less; 3,000 | |
| Most completed a second, in overload | 9,280, 9,390, 9,260 | 9,080, 8,910, 9,070 | 0.98 |
| Transfers that broke the policy or a fence | 61,000 each | 0, 0, 0 | |

The baseline's own p99 differs by 1.14 between runs. But at 4,800 and 6,000 requests/s it was the lower one in all three pairs, so the tax is probably real.

### Tightenings and faults

A tightening is timed from sending the 3.2 MB policy until every enforcer has it or has lost its lease. Each of these runs made 42.

| Machines; enforcers | No fault: median | slowest | Median commit; fence | Leader killed | Consumers killed | A tenth cut off |
| --- | --- | --- | --- | --- | --- | --- |
| 30; 49 | 108 ms | 228 ms | 68; 34 ms | 2.8 s | 2.0 s | not run |
| 200; 371, at fcd9927 and 3,000 requests/s | 145 ms | 348 ms | 74; 61 ms | 2.8 s | 2.5 s | 3.6 s |
| 999; 1,849 | 197 ms | 455 ms | 93; 99 ms | 234 ms | 2.5 s | 3.7 s, and 1.8 s as it healed |

On 30 and 200 machines the leader was also a warden, whose leases had to run out. On 999 it was only a root, and the next change came 2 s
after its death. In the three guarded runs of the tax, 33 tightenings took 496 ms at most. The faults on 999 machines came at 12,000 requests/s:

- **The start.** All 1,800 instances and 49 query nodes were ready 73 s after the command, with 25,000 tables loaded.
- **The leader and 32 consumers killed.** No request of 265,000 failed. The p99 of events rose to 5.5 s while the consumers were replaced.
- **100 service machines cut off for about 35 s,** with 195 enforcers. Their own generators lost every request. The others lost 17 to 30% for
  five seconds, under 1% from the 13th, and up to 11% for three seconds as the network healed. No acknowledged event was lost.

A warden had about 800 connections, the busiest broker 1,493 and the busiest shard 750. At 48,000 requests/s offered, with 16,000 blocks a second,
the control plane used 4.3 cores, or 0.8% of the CPU.

### The control plane

`control.FenceBenchmark` starts real enforcers in ten processes, each enforcer with its own sockets and policy, beside three
roots and the wardens. Each makes 8 checks a second over 20 flows, and `--blocks` adds single audited blocks. After 20 to
warm up it times tightenings sent back to back, and at the end checks every fence against what the enforcers held. The lease
is 5 s. All ran on one otherwise idle virtual machine of 32 cores, once for each column.

| | `--enforcers 2000`, on 16 cores | `--enforcers 2000 --tables 25000 --blocks 1000` | `--enforcers 20000 --cells 4 --blocks 1000` |
| --- | --- | --- | --- |
| Tightenings timed | 100 | 200 | 40 |
| A tightening: p50, p99 | 110, 205 ms | 180, 272 ms | 992 ms, 1.6 s |
| Its commit alone: p50, p99 | | 107, 170 ms | 51, 78 ms |
| All have leases after starting at once, JVMs included | 13 s | 19 s | 73 s |
| Cores between changes: roots; wardens; enforcers | 0.12; 0.78; 1.4 | 0.12; 1.6; 1.9 | 0.11; 8.2; 12.3 |
| Connections of an enforcer | 2.0 | 3.0 | 4.2 |
| A warden's audit grows by, an hour | 0.12 GB | 0.59 GB | 0.26 GB |
| Leases that lapsed with no fault | 0 | 0 | 0 |
| A tightening with a tenth frozen | 4.8 to 4.9 s ‡ | 4.6 to 4.8 s † | 4.9 s † |
| With a root and a warden killed | 4.7 s, no lapse ‡ | | 4.0 s, no lapse † |
| Fences checked | all 121 held | all 221 held | all 61 held |

† From an earlier run, at commit e944cab. ‡ The same commit, on 10 cores. The first column is of release 0.1.0. For the second,
that release took 321 ms and 1.2 s on the same machine, and started in 15 s; the host withheld 101 CPU seconds from the run shown.

**At 20,000 the goal is missed, and the limit is the machine.** The enforcers' own work, which a fleet does in parallel, here
competes for the same cores: 21 are busy before any change, and a change is 80,000 messages. In a profile of a mass start of 1,000, the
JVMs' compilers took 41% of the enforcers' CPU and 51% of the control nodes', and decoding the policy 12% of the enforcers'.

**Returning after an outage.** After all control nodes had been frozen for two terms, 2,000 enforcers had leases again in 0.5
and 0.8 s. `control.RestartBenchmark` kills them all, and counts from the start of their new processes until every enforcer has a lease.
The nodes and the ten processes of enforcers share the cores given.

| Options | Cores | Restarts | Now | Release 0.1.0 |
| --- | --- | --- | --- | --- |
| `--enforcers 10`: three nodes, each root and warden | 4, of a machine in use | 5 | 1.6 to 2.1 s, median 1.8 | 4.2 to 5.5 s |
| The same with 30, beside five other benchmarks | 8 | 3; 5 before | 1.9 to 2.3 s | 4.4 to 5.8 s |
| The same | 4 | 3; 5 before | 2.1 to 2.9 s | 4.9 to 5.8 s |
| `--enforcers 2000 --cells 1 --blocks 1000` | 16 | 2 | 7.5 and 9.0 s; the first after 3.4 and 5.1 s | 16 and 27 s |

So a small fleet is at about the goal of 2 s, and over it when cores are short. With 2,000 it is **missed**: the six nodes spend 72 CPU
seconds by then. In a profile of one node's start a third to a half is compiling, and no library takes over 7%. A node has its
[class archive](../docs/operations.md#restart) from about 20 s after it first serves, and until then starts as slowly as before, or a little more.

On 32 cores the same 2,000 take 4.9 to 6.3 s (three runs).

**One node killed or frozen.** `control.KillBenchmark --kills 6 --rate 400` strikes three nodes in turn, and `--freeze --down-seconds 7 --seconds-a-kill 15` freezes them.
Its load is the only two things that wait for a control node: audit records, and commits to the registry. On shared virtual machines of 8 cores, three runs
of kills and one of freezes refused nothing:

| | Killed | Frozen | Goal |
| --- | --- | --- | --- |
| Slowest commit, if it was a follower | 74 to 175 ms | 310 to 317 ms | |
| If it was the leader | 174 to 332 ms, and once 911 | 747 to 1,145 ms | |
| That second's p99 of audit records over the usual 2.5 to 5.4 ms, at the median of a run | 1.9 to 2.1, and 5.3 at most | 1.9, and 2.0 at most | 1.5: **missed** |
| From a root's start until it is a member | 2.5 to 2.8 s; up to 3.8 s without a node's compiler options | | 3 s |

With the services of `faults.json` at 400 requests a second on such a machine, six kills and six freezes failed none of 71,851 requests.

**At the main job's peak** the last measurement is older than those figures, and missed the goal. It is one run at f5aa49d with everything on one machine of 32 cores: `evening-peak.json` at a
level `--rate 7000` for 190 s after `--warmup 110`, with a control node killed for 2 s every 10 s in place of its tightenings. The gateway shed 5,772 of 1.3 million
requests or saw them time out, 2,499 of them in the two seconds after the first kill. That kill's own second had 2.09 times the usual p99, and the other 17 at most 1.34 times. The usual
p99 was itself 305 ms, twice that of [runs with no kills](../docs/performance.md). No promise was broken.

| `--enforcers 2000 --lease-ms`, side by side on 10 cores each, at e944cab | 2000 | 5000 | 10000 |
| --- | --- | --- | --- |
| A tightening, p50 | 186 ms | 189 ms | 194 ms |
| With a tenth frozen | 1.9 to 2.0 s | 4.8 to 4.9 s | 9.5 to 9.7 s |
| Cores between changes: wardens; enforcers | 1.8; 2.4 | 1.0; 1.5 | 0.7; 1.2 |

## Counted: connections

| Instances | Queues, shards | gRPC between services | Producers to brokers, at most | PostgreSQL pools | Pools on the busiest shard |
| --- | --- | --- | --- | --- | --- |
| 53 | 1, 3 | 230 | 78 | 50 | 25 |
| 184 | 2, 4 | 3,232 | 609 | 164 | 61 |
| 351 | 2, 4 | 8,500 | 1,155 | 306 | 112 |
| 906 | 4, 8 | 29,067 | 5,058 | 786 | 160 |
| 1,800 | 8, 16 | 70,432 | 13,905 | 1,556 | 264 |

What one instance holds is bounded, so the totals grow with the fleet and not with its square. A caller connects to 8
instances of each service that it calls, and to more only if they outnumber their callers eightfold. A producer connects
to the 3 brokers of each of at most 8 queues. A table spreads over at most 8 shards, with a pool of up to 8 connections to
each. What one broker or shard holds does still grow with the fleet.

## Extrapolated: what the full rate would need

These multiply measured figures, and so assume what is not known: that nothing gets dearer or cheaper with size.

| For 400,000 requests/s, guarded | |
| --- | --- |
| Machines like the 999, with 99.9% inside their deadlines | 16,700, with about 130 queues and 270 shards |
| The same with a p99 under 250 ms | 33,000 |
| Busy cores, at their CPU a request for 24,000 requests/s | 6,900 |
| Busy cores, at that of one large machine with the optimizing compiler | 1,350 |

So 1,000 small machines cannot carry the full rate. Nor could the baseline, which on 200 machines completed only 2% more. Each instance
would have to serve 17 times as much. A request gets cheaper as more share a batch and a wake-up, so larger machines do better.
The eight queues are the likeliest limit then: each of 24 brokers would lead 125,000 events a second, where those measured led 12,000 on average at most.
