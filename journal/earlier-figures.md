# Earlier figures, run by run

The runs behind the figures up to d6bc6f4, and in the last section up to e4d1f02, with their commits, as they were written down then. "Now" means that time, and the goals are those of that time.
[Performance](../docs/performance.md) has today's figures. The turns up to d6bc6f4 [favoured the guarded side](measuring-the-tax.md).

All figures come from one virtual machine: 32 AMD EPYC cores, about 125 GB, one disk, Linux 6.18, OpenJDK 17.0.15. It ran
nothing else, though its host had other tenants. Figures marked **busy** were taken beside builds and tests, at a load of
10 to 140, and can be off by a factor of two.

## The main job

```
pmesh bench-turns workloads/evening-peak.json --rate 7000 --turns 10 --warmup 160 --from 9000 --to 13000 --steps 9
```

That is 33 service instances, three flushing brokers and PostgreSQL, at about 60% of the baseline's capacity, with 53,000 events a second
and three tightenings. A baseline and a guarded cluster [take turns](../docs/workloads.md#taking-turns), ten of 5 s each. The command ran three times at
commit f68bfc0. Both sides have the same JVM options, and each sends a batch of rows as one or a few statements. A ± is two standard errors within a run.

| Figure | Baseline, runs 1 to 3 | Guarded | Ratios | Median | Goal | Two baselines |
| --- | --- | --- | --- | --- | --- | --- |
| p99 wait, ms: **the tax** | 120, 161, 131 | 140, 154, 168 | 1.17 ± 0.14, 0.96 ± 0.13, 1.29 ± 0.39 | **1.17** | 1.05, missed | 0.97 ± 0.12 |
| p50 wait, ms | 49, 63, 51 | 57, 62, 64 | 1.15, 0.97, 1.26, each ± 0.07 or less | 1.15 | | 0.93 ± 0.03 |
| p99 of audited requests, ms | 158, 234, 171 | 179, 197, 212 | 1.14 ± 0.12, 0.84 ± 0.12, 1.24 ± 0.41 | 1.14 | 1.05, missed | 0.99 ± 0.07 |
| Emit to sink p99, ms | 96, 119, 106 | 101, 103, 119 | 1.06 ± 0.11, 0.87 ± 0.11, 1.13 ± 0.44 | 1.06 | 1.05, not shown | 1.06 ± 0.24 |
| CPU a request, all processes, µs | 3,029, 2,937, 3,103 | 3,258, 3,282, 3,295 | 1.08, 1.12, 1.06, each ± 0.01 | **1.08**, also for an event | 1.10, met in two of three | 1.00 ± 0.01 |

- **The p99 is not resolved to 5%.** The last column is one run with `--baseline --turns 8 --warmup 100`. In run 2 the baseline's emits took 39 ms
  throughout, against 26 to 30 ms for the other baselines, for no known reason. Its ratios under 1 are no gain.
- **The method favours the mesh a little.** At rest the guarded cluster took 0.7 to 0.8 cores during the baseline's turns, and the baseline 0.3
  during its turns. That CPU is not in the ratio.
- A fleet's first tightening still shows. Its turn had a p99 of 181, 235 and 203 ms, against about 140 for the other turns.
- The baseline blocks nothing, so its audited requests are only those that would declassify. Blocks save the guarded side 2.6% of the
  events consumed and 2% of the rows. The series was not repeated with `--allow-all`.
- The checker's recording takes 0.8% of the baseline's CPU and 1.2% of the guarded side's.
- No guarded run had a violation. Tightenings were acknowledged in 78 to 253 ms.

### With the agent

```
pmesh bench workloads/evening-peak.json --rate 5000 --seconds 20 --warmup 50 --drain 10
```

The guarded side alone, three times each and in turn. The short warm-up leaves the compilers busy, so the CPU is not comparable with the table above.

| Build | CPU a request, µs | p99 wait, ms | Violations; needless blocks |
| --- | --- | --- | --- |
| d6bc6f4, with no agent | 4,429; 4,557; 4,565 | 157; 137; 138 | 0; 0 |
| dc3bfee, with the agent and its guards | 4,825; 4,698; 4,745 | 219; 122; 119 | 0; 0 |

The medians of the CPU differ by 4.1%, which misses the aim of 1%. The builds differ in more than the agent.

### Capacity

The same runs then gave each side one turn at each rate. A step holds with 99.9% of requests within 250 ms. One turn of 5 s hides a
slow backlog and has no policy change, so take the ratio and not the rates.

| Run | Baseline: highest step held; with all below it | Guarded | Ratio of the highest |
| --- | --- | --- | --- |
| 1 | 11,500; 11,500 | 9,500; 9,500 | 0.83 |
| 2 | 12,000; 9,000 | 9,500; none | 0.79 |
| 3 | 12,000; 9,500 | 10,000; 10,000 | 0.83 |

Two Kafka settings matter more than the mesh, and both sides have them:

- `max.in.flight.requests.per.connection=1`, for producers that wait for their acknowledgements. A broker that flushes every batch
  serves one request of a connection at a time, so further ones only queue.
- Socket buffers of -1, which the adapter and the local brokers set. With Kafka's fixed ones, a large batch on loopback now and then
  loses a segment and waits 200 ms.

### Where the cost is

Medians of the three runs:

| CPU a request, µs | Baseline | Guarded | Added |
| --- | --- | --- | --- |
| Control nodes, mostly storing the audit, and the query engine | | 85 | 85 |
| Services | 1,938 | 2,023 | 85 |
| JIT compilers of all JVMs, which have not finished | 85 | 164 | 79 |
| PostgreSQL | 383 | 420 | 37 |
| Brokers and the generator | 633 | 594 | -39 |

| A step's wait: p50, p99, ms | Baseline | Guarded |
| --- | --- | --- |
| An emit | 29.9, 72 | 32.9, 73 |
| A read | 0.59, 2.8 | 0.68, 4.1 |
| A call, from its sending to its handler | 0.83, 5.3 | 1.18, 11.8 |
| A declassification's record | | 3.1, 9.2 |

The added wait is mostly for a core. This machine's kernel leaves a fifth of the cores idle even in overload, and at 7,000 requests a second the baseline
already uses nine tenths of the rest. The mesh's 1.6 cores are therefore felt at every thread's wake-up. Near the limit, both sides use
nearly the same CPU at any rate, because threads that wait longer do more at once. So a few percent of CPU cost a sixth of the capacity.
[The journal](main-job-speed.md#where-the-wait-builds-up) has the profile by thread.

**Counting flows** takes 0.2% of the machine in `perf record`. **A shadow policy** adds nothing to a check, since it judges the counts every
5 s. Switched on and off every 10 s in one run of `many-labels.json` at 800 a second (busy), it took at most 0.008 cores of 7. The p99s were
85, 66 and 58 ms without it, and 84, 55 and 48 ms with it, while the JVMs warmed up.

### Other workloads

The rates are not tied to a capacity. No guarded run had a violation.

**Many labels** misses, in one run of `pmesh bench-turns workloads/many-labels.json --rate 4000 --turns 6 --warmup 70`. The p99 is 61 ms
against 54, or 1.13 ± 0.09, and the CPU 1.21 ± 0.04. Of the added 640 µs, services take 380, control nodes 195, compilers 70 and PostgreSQL 45, while
the brokers save 55. The audit has the consumer's blocks of 9% of all events, and blocked calls.

**The block storm**, in two runs of `pmesh bench workloads/block-storm.json --rate 4000 --warmup 45`. The goal is a rise of at most 1.10.

| p99, ms | Before | 88,000 blocks a second | The same load with 10 ms syncs |
| --- | --- | --- | --- |
| `match`, which meets no block | 6.0, 6.1 | 6.5, 6.0: **1.08, 0.99** | 6.4, 6.1: **1.06, 1.00** |
| `scroll`, which waits for 14 | 27.5, 28.2 | 28.2, 27.0: **1.03, 0.96** | 102, 99: **3.7, 3.5** |

`scroll` retries a blocked call three times, so it waits for four records in a row, each for up to two syncs. With slow syncs only 73,000 blocks a second were made.
The storm's first second, before its window, had a p99 of 250 and 338 ms.

**Hot keys and deep trees**: `pmesh bench workloads/hot-deep.json --rate 300 --seconds 20 --warmup 90` ran once for each side at release 0.1.0, on 10
cores (busy). The p99 was 80 ms against the baseline's 89, which is noise, and the CPU ratio 1.06.

### Against `first-version`

At `first-version` (86cc2dc) both sides held 600 requests a second and failed at 1,200, in one run each. The guarded side now
holds 9,500. Much of that gain is the two Kafka settings and the longer warm-up, which help the baseline too.

The two guarded versions in turn with cold JVMs, by `pmesh bench FILE --seconds 12 --warmup 20`:

| Workload | Commit | p50, ms | p99, ms | CPU a request, ms |
| --- | --- | --- | --- | --- |
| `evening-peak.json --rate 600` | 86cc2dc | 265, 149, 118 | infinite (355 refused), 348, 319 | 35.3, 35.7, 34.6 |
| | 9bd5eee, shortly before 0.1.0 | 169, 179, 62 | 573 (3 refused), 491, 213 | 42.1, 42.6, 44.0 |
| `demo.json --rate 300 --no-faults`, 10 cores (busy) | 86cc2dc | 113, 48 | 224, 174 | 28.6, 27.2 |
| | Shortly before f68bfc0 | 29, 18 | 192, 150 | 23.9, 16.8 |

The main job took a fifth more CPU while cold, for a reason that was not found, and has not been timed so since.

## The parts

```
mvn -Dquick -DskipTests -pl evidence/benchmarks -am package
java -Xms1g -Xmx1g -cp 'evidence/benchmarks/target/classes:evidence/benchmarks/target/lib/*' COMMAND
```

`JMH` stands for `org.openjdk.jmh.Main`, and the other commands are classes under `dev.pmesh.benchmarks`. Those not marked
busy ran once, side by side on separate cores.

### Checks and labels

`JMH InFlight -t THREADS -prof gc`, on one shared enforcer. The goal is 100 ns with no allocation. These are three runs at commit 415aa1c,
with the three thread counts side by side. The lease clock is 55 ns of each figure.

| Nanoseconds | 1 thread | 8 threads | 16 threads | Allocated |
| --- | --- | --- | --- | --- |
| A send's check | 80, 86, 101 | 94, 93, 107 | 100, 100, 85 | nothing |
| Registered in flight, as the exits and JDBC do it | 96, 97, 102 | 101, 124, 114 | 115, 115, 109 | 56 bytes: missed |
| The same with a handle that is used again, which no adapter does | 87, 86, 87 | 119, 105, 113 | 111, 113, 108 | nothing |
| Registered in flight, in 0.1.0 | 112, 93, 88 | 233, 149, 391 | 105, 249, 123 | 0 or 48 bytes |

So a check scales with cores, and with many threads one in flight is about 13 ns over the goal.

| Figure | Result | Goal | Command |
| --- | --- | --- | --- |
| One hop with an unseen label | p50 420, p99 741 ns | p99 1 µs | `JMH HopBenchmark` |
| A 20-input join, at once and one by one | 341 ± 61, 848 ± 54 ns | 1 µs | `JMH JoinBenchmark` |
| A label of 5 categories, with checksum | 12 to 16 bytes, and 3 more in Kafka | 24 | `policy.Footprint` |
| Enforcer heap after 10M distinct labels | 16.0 MB | 32 MB | the same |
| 25,000 tables: one rule's delta; the whole policy | 156 bytes; 1.7 MB | 1 KB | the same |
| 25,000 tables: `lint`; `check`, with the JVM's start, on 4 cores | 1.1 to 1.3 s; 1.3 to 1.5 s. With all cores busy, 1.7 to 2.6 s; 1.9 to 2.1 s | 2 s: met, unless the machine is saturated | the same |
| 25,000 tables: a root's first `apply` | 1.9 s, in a cold JVM; 3.4 s with all cores busy | 2 s: met narrowly | `control.FenceBenchmark --tables 25000` |
| The checker: recording; judging 10M entries (busy) | 127 ns and 30 bytes an entry; 5.2 s | | `checker.CheckerSpeed` |

`JMH PeersBenchmark`, in nanoseconds a decision, from one run (busy). A sender holds its label already, and a receiver gets it as bytes.

| Categories | This enforcer | Its mask alone | accumulo-access | jCasbin, cached | CEL | Cedar | Fastest peer / enforcer | Goal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2, held | 100 | 23 | 94 | 119 | 855 | 55,875 | 0.9 | 5 |
| 2, from bytes | 143 | 51 | 138 | 109 | 923 | 56,214 | 0.8 | 5 |
| 40, held | 81 | 15 | 1,732 | 1,214 | 15,891 | 174,879 | 15 | 25 |
| 40, from bytes | 274 | 164 | 2,293 | 1,311 | 17,214 | 201,792 | 4.8 | 25 |

All four miss, and on small labels the enforcer is no faster than its peers. Many errors are a third of the mean or more, and runs beside the
adapters' benchmarks gave 1.25, 0.7, 10 and 3.3. The goals allow a held label 19 and 49 ns, less than the
[two clock readings](lease-clock.md) that keep a lease safe. The mask alone, which is all that the peers do, is 2 to 80 times faster.

### Adapters against their plain clients

The goal is 0.9 of the throughput. Release 0.1.0 and commit 415aa1c ran in turn, three times each, under the same benchmark code with
`-XX:+UseParallelGC`. Each figure is one run's median ratio to the plain client. All benchmarks ran side by side, on two to six cores each.

| Adapter | Now | 0.1.0 | Plain against plain | Where the cost is |
| --- | --- | --- | --- | --- |
| gRPC, 200 B | 0.92, 0.94, 0.92 | 0.90, 0.92, 0.94 | 0.95 to 1.04 | Met. It adds 1 to 4 µs to 28. |
| gRPC, 65 KB | 0.81, 0.95, 0.81 | 0.92, 0.82, 0.87 | 0.93 to 1.06 | Missed. It adds 18 to 66 µs to about 330. [Half is the checksum](grpc-envelope.md#where-the-time-goes-at-65-kb), without which it keeps 0.95 (busy). |
| gRPC to a plain caller, 200 B | 0.96, 0.94, 0.87 | 0.91, 0.94, 0.97 | | Each reply is a hand-over. |
| The same, 65 KB | 0.95, 1.01, 0.98 | 0.99, 0.95, 0.98 | | Met. |
| HTTP, 200 B | 0.90, 0.89, 0.87 | 0.89, 0.91, 0.91 | 0.99 to 1.02 | At the goal or just under. It adds 26 to 33 µs to 235, and no frame of ours takes over 0.4%. |
| File, 1 thread | 0.80, 0.83, 0.80 | 0.43, 0.35, 0.33 | 0.97 to 1.02 | Missed. The check and the hand-over add 0.3 to 0.5 µs to 1.6. Under 100,000 writes a second, the kernel timer adds about 3 µs more. |
| File, 8 threads | 0.80, 0.81, 0.79 | 0.76, 0.74, 0.75 | 0.96 to 0.99 | Missed, in the same way. |

The commands are `hops.HopThroughput grpc 200 65000`, `http 200` and `file 200`. Larger HTTP bodies were last timed at 6a0b336: 0.93 to 0.96 at
65 KB, and 0.96 to 0.97 at 500 KB.

Kafka's brokers kept their logs in memory (`-Djava.io.tmpdir=/dev/shm`), so that the clients are the limit. The commands are
`kafka.KafkaThroughput 2 3 100`, `3 5 1000` and `3 5 16000`.

| Kafka | 100 B | 1 KB | 16 KB |
| --- | --- | --- | --- |
| Plain against plain | 0.80 to 1.11 | 0.77 to 1.15 | 0.92 to 1.11 |
| **Producer** | 0.83, 0.85, 0.81 | 0.83, 0.93, 1.07 | 0.98, 1.12, 1.27 |
| In 0.1.0 | 0.86, 0.85, 0.82 | 1.14, 0.95, 0.85 | 1.08, 1.08, 0.90 |
| Kafka's own, with a header of that size | 0.60 to 0.90 | 0.75 to 1.07 | 0.92 to 1.25 |
| **Consumer by batch**, empty handler | 0.51, 0.51, 0.53 | 0.76, 0.76, 0.70 | 0.94, 0.99, 0.81 |
| In 0.1.0 | 0.47, 0.47, 0.45 | 0.90, 0.69, 0.83 | 0.88, 0.86, 0.91 |
| The floor, median of six | 0.64 | 0.87 | 0.98 |
| **Consumer by record**, empty handler | 0.34, 0.42, 0.38 | 0.75, 0.76, 0.72 | 1.00, 0.99, 0.90 |
| In 0.1.0 | 0.38, 0.36, 0.35 | 0.85, 0.66, 0.75 | 0.92, 0.98, 0.92 |
| The floor, median of six | 0.61 | 0.87 | 0.92 |
| By batch, parsing JSON into a map (busy) | 0.72, 0.59, 0.58 | 0.77, 0.95, 0.80 | 0.89, 1.15 |
| By record, the same (busy) | 0.56, 0.49, 0.50 | 0.85, 0.83, 0.77 | 0.96, 0.99 |

- **Consumers miss the goal up to 1 KB, and so does the floor.** That is Kafka's own client, which only reads the header and checksums the record,
  and by record also reads the lease clock.
- At 100 B the polling thread spends 310 ns on a plain record, 460 or 570 at the floor, and 640 or 800 when guarded. Above the floor are
  decoding the label, counting its flow and the zone, none of them over 60 ns. With JSON a plain record takes about 650 ns.
  So the goal needs a handler that works for 3 to 5 µs a record, which is arithmetic and not a measurement.
- A producer of small records misses by what Kafka charges for any header. On a flushing disk, at 6a0b336, producers kept 0.93, 1.00 and 0.88.

### SQL, with 25,000 tables

`jdbc.JdbcThroughput 25000 4 9` alternates plain and guarded turns on one server with TLS and `fsync`, and checks every
answer. Its joins read 50 rows, with `join_collapse_limit = 1` on both sides. Release 0.1.0 and commit 8795d57 ran once each, side by side
on 8 cores each, and shared a disk with the other runs of this section. A ratio is the median of 9 turns, whose quartiles lie up to 0.07 away.

| Guarded / plain throughput; the goal is 0.9 | 0.1.0 | Now | CPU µs now, client + server: plain; guarded |
| --- | --- | --- | --- |
| Lookup | 0.90 | 0.92 | 49 + 90; 58 + 93 |
| Lookup of an absent key | 0.87 | 0.88, **missed** | 50 + 86; 60 + 99 |
| Update; upsert; insert | 0.92; 0.95; 0.91 | 0.93; 0.92; 0.92 | An update: 49 + 198; 68 + 227 |
| Batch of 32 updates, in auto-commit mode | 0.71 | 1.03 | 91 + 837; 118 + 807 |
| The same for upserts | 0.66 | 1.13 | 93 + 925; 103 + 725 |
| Batch of 32 updates, in a transaction | | 0.80, **missed** | 176 + 988; 265 + 1,349 |
| Join of 2 | 0.83 | 0.82, **missed** | 55 + 133; 78 + 153 |
| Join of 20; 64; 130 | 0.83; 0.74; 0.72 | 0.80; 0.78; 0.74, **missed** | Of 20: 111 + 1,599; 215 + 1,892 |
| A different 20-way join each time | 0.66 | 0.68, **missed** | 340 + 8,093; 2,000 + 10,082 |

In auto-commit mode the guard sends a [batch](../docs/jdbc.md#batches) as one statement, and the plain side as 32. A plain program could combine
its own too, so the batch in a transaction is the like-for-like figure. Three more runs a side of `jdbc.JdbcThroughput 140 4 13 'up.*batch'` gave
0.67 to 0.69 and then 0.95 to 0.99 for updates, and 0.65 to 0.70 and then 1.14 to 1.18 for upserts.

Where the misses go:

- **An absent key** takes a second statement in the same round trip, for its tombstone.
- **A batch in a transaction** returns a row with a label for each entry.
- **A join** carries one label a table through every join, which here doubles its columns. The client checks the lease at each row, and the zone at each value.
- **A new join** is analysed, and its tables are looked up, mostly for the first time.

| | 0.1.0 | Now | Goal |
| --- | --- | --- | --- |
| Label and check of a cached 20-way join, µs | 2.5 | 2.5 | 5 |
| The same for 2; 64; 130 inputs | 1.1; 7.6; 11.5 | 0.8; 6.0; 11.6 | |
| Analysis of a new 20-way join, ms | 0.8 | 0.6 | 5 |
| The same, on 20 tables that the guard has yet to look up | 3.6 | 3.7 | 5. An earlier run of the older code gave 9.2, and a JVM's first hundred take up to 10 |
| Enrolment, s | 68 | 22 | |

`sql.EngineBenchmark` runs one node with the heap settings of `pmesh query serve`, and PostgreSQL's default planning. Each side had 5 cores for
the node, the database and the control plane.

| | 0.1.0 | Now | Goal |
| --- | --- | --- | --- |
| Start to first answer, three starts, s | 3.3 to 4.4 | 2.6 to 3.6 | 5 |
| Peak resident memory, after using every table and streaming 2 GB, MB | 356 | 376 | 512 |
| A new join of 2; 20; 64; 130, engine / direct, ms | 5.5 / 0.6; 123 / 57; 702 / 1,015; 6,378 / 5,583 | 4.9 / 0.5; 100 / 74; 728 / 951; 6,290 / 6,964 | |
| A repeated one | 1.4 / 0.3; 3.2 / 1.1; 671 / 941; 6,747 / 5,071 | 1.3 / 0.3; 3.1 / 1.0; 696 / 977; 6,387 / 5,890 | |
| Streaming, engine / direct, MB/s | 133 / 510 | 141 / 517 | |

`JMH AnalysisBenchmark` (busy) analyses 2, 20, 64 and 130 inputs in 0.04, 0.28, 1.0 and 2.1 ms at the median, and
0.11, 0.57, 2.2 and 4.7 ms at p99.

### Audit

Give these `-Xmx4g`.

| Figure | Result | Goal | Command |
| --- | --- | --- | --- |
| Audited blocks a second on one cell, from four enforcers | 9.5M; 2.5M with 10 ms syncs | 1M | `audit.Storm 4 0 8`, `4 10 8` |
| Slowest query over 100M records, warm cache | by id 48 ms; by time and destination 303 ms | 2 s | `audit.QuerySpeed` |
| Flows of 1,800 enforcers (busy) | 0.5 to 3.3 s | | `audit.FlowSpeed` |
| One record alone, beside other benchmarks on the same disk | p50 1.33, p99 5.7 ms | 2 fsyncs and a round trip, 1.65 ms there: met | `audit.AppendLatency` |
| 500 records a second, p99: no fault; a warden frozen; one killed | 4.7; 6.6; 8.4 ms | | the same |

## The main job at e4d1f02

These stood in the manual until f435d218 was timed. The run with `--pin` is of 9a87bc2.

```
pmesh bench-turns workloads/evening-peak.json --rate 8000 --turns 6 --warmup 100 --peer
```

That is 33 service instances with the agent on, three durable brokers and PostgreSQL, at about 60% of the baseline's capacity, with three tightenings.
The sides [take turns](../docs/workloads.md#taking-turns) on the same requests, and each is charged the CPU that it uses at rest. Each figure is from one run, and
a ± is two standard errors within it. [The journal](measuring-the-tax.md#the-runs) has every run.

| Figure | Baseline | Mesh | Ratio | Goal | Peer | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| p99 wait, ms: **the tax** | 59 | 92 | **1.55 ± 0.37** | 1.05 | 74 | 1.24 ± 0.23 |
| p50 wait, ms | 20.0 | 25.6 | 1.28 ± 0.10 | | 23.5 | 1.17 ± 0.08 |
| CPU a request, all processes, µs | 2,524 | 2,885 | **1.14 ± 0.02** | 1.05 | 2,628 | 1.04 ± 0.02 |
| CPU added, µs | | **361** | | 75, and half the peer's | 104 | |
| Cores in use at rest | 0.53 | 0.94 | | | 0.53 | |

With `--pin`, and `--from 10000 --to 16000 --steps 4` in place of `--peer`:

| Figure | Baseline | Mesh | Ratio | Goal |
| --- | --- | --- | --- | --- |
| p99 wait, ms | 59 | 68 | 1.16 ± 0.21 | 1.05 |
| CPU a request, µs | 1,977 | 2,377 | 1.20 ± 0.04 | 1.05 |
| Capacity, requests a second, in steps of 2,000 | 14,000 | 12,000 | **0.86** | 0.95 |

- **The tax depends on how full the machine is.** At 9,000 requests a second without `--pin` it was 2.75 ± 1.30. Even with `--pin`, the busiest threads wait for a core about as long as they run.
- **The measure's own noise:** two baselines, with `--baseline --rate 9000 --turns 16`, give 0.97 ± 0.05 for the p99 and 1.003 ± 0.005 for the CPU. The goal for the p99 is ± 0.03.
- The JVMs are still compiling after this warm-up, the guarded ones most. The mesh's slowest turns are its first two.
- Blocks save the mesh and the peer 2.6% of the events consumed. The runs were not repeated with `--allow-all`.
- The checker's recording takes 1.7% of the baseline's CPU, 1.8% of the mesh's and 2.7% of the peer's.
- A step of the capacity is one turn of 5 s, which hides a slow backlog. Take the ratio and not the rates.
- No guarded run had a violation.

### Where its cost was

CPU added to a request in the first run above, in µs. The floors are estimates, from the parts' own benchmarks and a bare synced file.

| Process | Baseline | The mesh adds | The peer adds | The mesh's floor |
| --- | --- | --- | --- | --- |
| Services | 1,509 | 185 | 53 | 40: the adapters in a tight loop |
| JIT compilers of all JVMs | 60 | 85 | 25 | 0, once warm |
| Control nodes: audit and leases | | 71 | | 25 |
| PostgreSQL | 371 | 30 | 15 | 10 |
| Query engine | | 6 | | |
| Brokers | 445 | -3 | 14 | 0 |
| Generator | 137 | -13 | -2 | 0 |

The services' part by cause is from async-profiler, on three machines of 8 cores at 1,800 requests a second. A request costs over twice as much there, so take the shares.

| In the services, without compiling | µs added | Share |
| --- | --- | --- |
| Database threads: the JDBC guard and the steps that follow a statement | 155 | 29% |
| Event loops: gRPC, emits, sinks and zones | 116 | 22% |
| Lease threads | 111 | 21% |
| Audit threads | 39 | 7% |
| Kafka consumers | 24 | 4% |
| Polls for database takeovers | 13 | 2% |
| The exits' watchdog | 6 | 1% |
| The JVM's own threads, and others | 70 | 13% |

### The agent's part

Every figure of this section includes the [agent](../docs/agent.md). Its code for carrying labels took 58 µs in that profile, spread over the first rows. That is 0.9% of the guarded side's CPU.

## The main job at f435d218

```
pmesh bench-turns workloads/evening-peak.json --rate 6000 --turns 5 --warmup 75
```

That is 33 service instances with the [agent](../docs/agent.md) on, three durable brokers and PostgreSQL, with three tightenings.
The sides [take turns](../docs/workloads.md#taking-turns) on the same requests, and each is charged the CPU that it uses at rest.
The command ran three times at f435d218. Later changes, some to the barriers and the JDBC guard, were not timed. A ± is two standard errors within a run.

| Runs 1; 2; 3 | Baseline | Mesh | Ratios | Median | Goal |
| --- | --- | --- | --- | --- | --- |
| p99 wait, ms: **the tax** | 50; 45; 45 | 251; 266; 203 | 5.1 ± 4.0; 5.9 ± 5.5; 4.5 ± 2.9 | **5.1** | 1.05 |
| p50 wait, ms | 18.2; 17.1; 17.2 | 34.3; 30.7; 30.5 | 1.89 ± 0.23; 1.79 ± 0.17; 1.78 ± 0.08 | 1.79 | |
| CPU a request, all processes, µs | 2,568; 2,444; 2,464 | 3,936; 3,923; 3,961 | 1.53 ± 0.07; 1.61 ± 0.04; 1.61 ± 0.03 | **1.61** | 1.05 |
| CPU added, µs | | 1,369; 1,479; 1,497 | | **1,479** | 75, and half the peer's |
| Allowed requests completed, % | 100; 100; 100 | 100; 99.96; 99.98 | | | |
| Cores in use at rest | 0.55; 0.53; 0.54 | 0.91; 0.92; 0.92 | | | |

- No guarded run had a violation or a needless block, in 5.6 to 5.9 million transfers each.
- The mesh's slowest turn is that of the first tightening, with a p99 of 332 to 388 ms. Its best has 106 to 120 ms. Tightenings took 69 to 224 ms.
- The tax depends on how full the machine is. Half of the cores are idle in the baseline's turns, and a quarter in the mesh's.
- The JVMs are still compiling after this warm-up, the guarded ones most.
- Blocks save the mesh 2.7% of the events consumed. The runs were not repeated with `--allow-all`.
- The checker's recording takes 1.5% of the baseline's CPU and 1.6% of the mesh's.
- The [peer](../docs/workloads.md#the-peer), the capacity, `--pin` and the noise between two baselines were measured only [on older code](earlier-figures.md#the-main-job-at-e4d1f02).

### Where the cost is

CPU a request in those runs, in µs. The floors are older estimates, from the parts' own benchmarks and a bare synced file.

| Process | Baseline | The mesh adds | The mesh's floor |
| --- | --- | --- | --- |
| Services | 1,496; 1,437; 1,445 | 789; 878; 886 | 40: the adapters in a tight loop |
| PostgreSQL | 348; 330; 332 | 274; 286; 288 | 10 |
| JIT compilers of all JVMs | 88; 81; 85 | 204; 194; 196 | 0, once warm |
| Control nodes: audit and leases | | 95; 91; 93 | 25 |
| Brokers | 513; 479; 484 | 9; 23; 27 | 0 |
| Query engine | | 7; 7; 7 | |
| Generator | 122; 117; 118 | -8; 1; 0 | 0 |

## Adapters with no agent, before 87e1fe6a

Guarded throughput over plain, as the median of three runs with `-XX:+UseParallelGC`. The goal is 0.9.

| Adapter | Ratio | Command |
| --- | --- | --- |
| gRPC, 200 B; 65 KB | 0.92; **0.81**, [half of it the checksum](grpc-envelope.md#where-the-time-goes-at-65-kb) | `hops.HopThroughput grpc 200 65000` |
| HTTP, 200 B | **0.89** | `hops.HopThroughput http 200` |
| File, 200 B | **0.80**: 0.3 to 0.5 µs on 1.6 | `hops.HopThroughput file 200` |
| Kafka producer, 100 B; 1 KB; 16 KB | **0.83**; 0.93; 1.12 | `kafka.KafkaThroughput 2 3 100`, `3 5 1000`, `3 5 16000` |
| Kafka consumer by batch, empty handler | **0.51**; **0.76**; 0.94 | the same |
| Kafka consumer by record | **0.38**; **0.75**; 0.99 | the same |

Kafka's brokers kept their logs in memory (`-Djava.io.tmpdir=/dev/shm`), so that the clients are the limit. Plain against plain varies from 0.8 to 1.15 there.
A guarded consumer spends 330 to 490 ns more on a record of 100 B, which a handler that works for a few microseconds hides.

### SQL, with 25,000 tables

`jdbc.JdbcThroughput 25000 4 9` alternates plain and guarded turns on one server with TLS and `fsync`, and checks every answer. Joins read 50 rows.

| Statement | Guarded throughput over plain; the goal is 0.9 |
| --- | --- |
| Lookup; of an absent key | 0.92; **0.88** |
| Update; upsert; insert | 0.93; 0.92; 0.92 |
| Batch of 32 updates in a transaction | **0.80** |
| Join of 2; 20; 64; 130 tables | **0.82; 0.80; 0.78; 0.74** |
| A different 20-way join each time | **0.68** |

A join carries one label a table through every join, and a new one is analysed first, which takes 0.6 ms for 20 tables. Enrolling the tables takes 22 s.

`sql.EngineBenchmark` runs one query node. It gives its first answer 2.6 to 3.6 s after its start, peaks at 376 MB, and streams 141 MB/s against
517 directly. A repeated join of 20 tables takes 3.1 ms against 1.0.

## The main job at 2fe04516

```
pmesh bench-turns workloads/evening-peak.json --rate 6000 --turns 5 --warmup 75 --from 8000 --to 12000 --steps 3
```

That is 33 service instances with the [agent](../docs/agent.md) on, three durable brokers and PostgreSQL, with three tightenings.
The sides [take turns](../docs/workloads.md#taking-turns) on the same requests, and each is charged the CPU that it uses at rest.
The command ran three times at 2fe04516. Later fixes, one of them to the barriers, were not timed. A ± is two standard errors within a run.

| Runs 1; 2; 3 | Baseline | Mesh | Ratios | Median | Goal |
| --- | --- | --- | --- | --- | --- |
| p99 wait, ms: **the tax** | 45; 45; 47 | 74; 66; 74 | 1.63 ± 0.89; 1.45 ± 0.46; 1.58 ± 0.50 | **1.58** | 1.05 |
| p50 wait, ms | 17.2; 17.3; 18.2 | 22.4; 22.1; 23.0 | 1.30; 1.28; 1.26 | 1.28 | |
| CPU a request, all processes, µs | 2,560; 2,541; 2,611 | 3,555; 3,478; 3,561 | 1.39; 1.37; 1.36 | **1.37** | 1.05 |
| Capacity, in steps of 2,000 a second | At least 12,000 | 10,000 in each | | At most 0.83 | 0.95 |
| Cores in use at rest | 0.58 in each | 1.04; 1.03; 1.09 | | | |

- Every allowed request completed, and no run had a violation or a needless block.
- The first tightening took 231 to 237 ms, and the others 73 to 104.
- The tax depends on how full the machine is. This rate is at most half of the baseline's capacity, and the goal is for 60%.
- The JVMs are still compiling after this warm-up, the guarded ones most. [The journal](agent-cost.md) says where the services' time goes.
- Blocks save the mesh some work. The runs were not repeated with `--allow-all`, or with the brokers' pace fixed by `-Dpmesh.brokerPace`.
- The [peer](../docs/workloads.md#the-peer), `--pin` and the noise between two baselines were measured on this workload only [on older code](earlier-figures.md#the-main-job-at-e4d1f02).

## Whole runs of older code

### Against earlier versions

These runs are guarded, with default options, old and new in turn. None had a violation. [The journal](against-earlier-versions.md) has every step.

```
pmesh bench-capacity workloads/evening-peak.json --rate 7000 --to 19000 --steps 13 --seconds 65 --warmup 90 --drain 10
```

| Three runs each | d6bc6f4 | 6172158e | Ratio of medians | Goal |
| --- | --- | --- | --- | --- |
| p99 wait at 7,000 requests a second, ms | 212; 163; 264 | 70; 65; 53 | 0.31 | 0.5 |
| p50 wait there, ms | 89; 57; 76 | 23; 21; 20 | 0.28 | |
| CPU a request there, µs | 3,051; 3,223; 3,213 | 3,022; 3,085; 3,084 | 0.96 | |
| Capacity, requests a second | no step held; 9,000; 8,000 | 8,000; 10,000; 9,000 | **1.13**, within the noise | 2: missed |

A step lasts 5 s, and the first has no policy change. The host withheld 5 to 30% of the cores from d6bc6f4's first run, and at most 3% from the others.
One run with `--pin` held 10,000.

Against `first-version` (86cc2dc), with today's workload file on both sides:

```
pmesh bench workloads/evening-peak.json --rate RATE --seconds 20 --warmup WARMUP --drain 10
```

| Rate and warm-up | Figure | `first-version` | 6172158e |
| --- | --- | --- | --- |
| 600 a second, 60 s, three runs each | p99 wait, ms | 130; 148; 114 | 40; 40; 41 |
| | CPU a request, ms | 18.1; 17.5; 17.9 | 10.2; 10.2; 10.2 |
| 7,000 a second, 90 s, one run each | p99 wait, ms | 588 | 52 |
| | CPU a request, ms | 3.5 | 2.7 |
| | Requests within 250 ms | 64% | 100% |

### Other workloads

| Workload | Command after `pmesh bench-turns` | CPU ratio; the goal is 1.05 | p99 ratio |
| --- | --- | --- | --- |
| Many labels | `workloads/many-labels.json --rate 4000 --turns 4 --seconds 12 --warmup 35` | **1.25 ± 0.02** | 1.20 ± 0.35 |
| Deep trees with 7% of requests audited, on three machines of 8 cores under the profiler | `deep.json --rate 500 --turns 6 --seconds 33 --warmup 120 --peer` | **1.19 ± 0.04**; the peer 1.09 ± 0.02 | 1.32 ± 0.56 |

`deep.json` is the output of `sed 's/"p": 0.1,/"p": 0.5,/' workloads/hot-deep.json`. Of the 561 µs added with many labels, services take 322, control nodes 133 and compilers 95.

## The last fixes, by themselves

In turn with 67e30b76, 42329aa1 had taxes of 1.55, 1.49 and 1.49, CPU ratios of 1.38, 1.35 and 1.37, and held 10,000 in each run. So the fixes between them cost nothing that shows.
On another machine of the same kind, 42329aa1 held 12,000 to 14,000. Capacities from different machines should not be compared.

## The main job at 67e30b76

The command was that of [today's figures](../docs/performance.md#the-main-benchmark).

| Runs 1; 2; 3 | Baseline | Mesh | Ratios | Median | Goal |
| --- | --- | --- | --- | --- | --- |
| p99 wait, ms: **the tax** | 41; 40; 41 | 62; 58; 62 | 1.53 ± 0.37; 1.45 ± 0.14; 1.52 ± 0.25 | **1.52** | 1.05 |
| p50 wait, ms | 15.7; 15.9; 15.9 | 20.9; 20.9; 21.3 | 1.33; 1.31; 1.34 | 1.33 | |
| CPU a request, all processes, µs | 2,489; 2,494; 2,496 | 3,404; 3,385; 3,443 | 1.37; 1.36; 1.38 | **1.37** | 1.05 |
| Capacity, in steps of 2,000 a second that last 5 s | At least 14,000 | 12,000; 10,000; 12,000 | | At most 0.86 | 0.95 |
| Cores in use at rest | 0.55; 0.54; 0.56 | 0.88; 0.95; 0.92 | | | |

- Three more runs had `--peer --warmup 100` and no steps. The [peer's](../docs/workloads.md#the-peer) taxes were 1.07, 1.19 and 1.13, and the mesh's 1.58, 2.20 and 1.58.
  Their CPU ratios were 1.05, 1.02 and 1.07, against 1.40, 1.22 and 1.42. The host disturbed the second run.

The same command ran on the last release and on 42329aa1, in turn, on another machine of that kind. These are the guarded sides.

| Runs 1; 2; 3 | 0.1.0 (87e1fe6a) | 42329aa1 |
| --- | --- | --- |
| p99 wait, ms | 188; 115; 87 | 63; 60; 55 |
| The tax | 3.63; 2.54; 2.01 | 1.33; 1.56; 1.40 |
| CPU a request, µs | 4,092; 4,143; 4,083 | 3,510; 3,436; 3,283 |
| Capacity | Under 8,000 in each | 12,000, though 10,000 narrowly failed; 12,000; at least 14,000 |

The goal of twice the capacity is not shown.

The first version ran in turn with 67e30b76, both on the latter's workload file. The host disturbed the first version's first run.

```
pmesh bench workloads/evening-peak.json --rate 7000 --seconds 20 --warmup 75 --drain 10
```

| Runs 1; 2; 3 | 86cc2dc | 67e30b76 |
| --- | --- | --- |
| Requests completed | 62%; 97%; 69% | All |
| p50 wait, ms | 401; 220; 332 | 23; 23; 27 |
| p99 wait, ms | Failed | 78; 74; 95 |

## Capacity before the fixes, against 135fd41f

The tuned code that became 0ec81624 took turns with 135fd41f, and is "today's" here. Its median wait is 3 to 4 ms shorter. The tax is the same within its noise, and capacity is no higher.

| Guarded side of 135fd41f | Runs 1; 2; 3 |
| --- | --- |
| Wait, ms: p50; p99 | 26.5; 22.4; 23.3, and 86; 64; 65 |
| The tax | 1.73; 1.53; 1.50 |
| CPU a request, µs | 3,635; 3,564; 3,599 |
| Capacity | 8,000; 10,000; 12,000 |
| Completed at 12,000 a second | 98.4%; 99.4%; 99.99%, where today's code has 95.2%; 97.0%; 94.9% |
| Completed at 14,000 | 41%; 83%; 84%, where today's has 53%; 98%; 99% |

Why the step of 12,000 fares worse today is not known. The tax of 87e1fe6a was [2.0 to 3.6](#the-main-job-at-67e30b76), and it held under 8,000. The goal of twice that capacity is not shown.

## The main job at c9364ab4

The services' own work was a spin on a clock. The command was `bench-turns workloads/evening-peak.json --rate 6000 --turns 5 --warmup 75`.
The command ran three times at c9364ab4. The host withheld about 2% of the cores in the first two runs, and none in the third. A ± is two standard errors within a run.

| Runs 1; 2; 3 | Baseline | Mesh | Ratios | Median | Goal |
| --- | --- | --- | --- | --- | --- |
| p99 wait, ms: **the tax** | 46; 44; 37 | 113; 90; 59 | 2.46 ± 1.07; 2.05 ± 1.01; 1.60 ± 0.37 | **2.05** | 1.05 |
| p50 wait, ms | 17.9; 17.3; 14.8 | 27.7; 25.1; 19.6 | | | |
| CPU a request, all processes, µs | 2,791; 2,721; 2,353 | 3,604; 3,698; 3,382 | 1.29; 1.36; 1.44 | **1.36** | 1.05 |

- Every run kept the promises, with no needless block. [The journal](only-fixes.md#what-the-fixes-cost) compares them with 135fd41f.
- The second turn, which has a tightening, was the worst of each run, with a p99 of 188, 136 and 110 ms.
