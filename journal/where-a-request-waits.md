# Where a guarded request waits

**The problem.** The mesh adds 0.9 ms of CPU to a request, but 5 ms to its median wait and 20 ms to its p99. **This is a diagnosis. Nothing was changed, so nothing was gained.**

```
pmesh bench workloads/evening-peak.json --rate 6000 --seconds 16 --warmup 45 --drain 3 [--baseline]
```

Both sides ran in turn at 0236b26d, three times each, on 32 cores that ran nothing else. Each JVM had `-Xlog:safepoint`, and each thread's `schedstat` was read every 4 s.
Threads and pauses are from about the last 12 s of load. The host withheld 8% of the cores in the third guarded run, so the conclusions use the other two.

| Runs 1; 2; 3 | Baseline | Guarded |
| --- | --- | --- |
| A request: p50, ms | 16.8; 17.5; 15.4 | 22.5; 25.4; 30.2 |
| Its p99 | 44; 44; 40 | 68; 80; 107 |
| An emit: p50 | 9.6; 10.0; 8.7 | 11.8; 13.2; 14.6 |
| Its p99 | 20; 21; 19 | 28; 33; 39 |
| A call up to its handler: p50 | 0.49; 0.52; 0.45 | 0.65; 0.72; 1.02 |
| Its p99 | 2.8; 2.7; 2.7 | 5.9; 7.1; 12.1 |
| A read: p50 | 0.51; 0.54; 0.47 | 0.63; 0.66; 0.79 |
| A write: p50 | 1.1; 1.3; 1.1 | 1.6; 1.8; 2.9 |
| An audit record: p50 | | 2.7; 2.9; 3.7 |
| Services' young pauses: count | 125; 128; 129 | 187; 184; 181 |
| Their median, ms | 2.0; 2.2; 1.9 | 11.7; 12.9; 12.9 |
| Cores idle, % | 55; 53; 57 | 36; 34; 33 |

| Run 1, for one request: µs running, µs waiting for a core, times run | Baseline | Guarded |
| --- | --- | --- |
| Services' event loops | 858, 305, 3.8 | 1,039, 235, 2.8 |
| Their workers | 85, 79, 0.8 | 226, 195, 1.2 |
| SQL's event loop | 241, 261, 2.5 | 334, 193, 2.1 |
| Kafka's producers | 146, 105, 0.9 | 174, 95, 0.7 |
| Services' compilers | 92, 21, 0.1 | 259, 73, 0.2 |
| The audit's and the lease's threads | | 40, 47, 0.2 |
| PostgreSQL | 277, 64, 2.2 | 341, 85, 2.0 |
| Brokers' network and request threads | 255, 226, 2.0 | 250, 223, 1.6 |
| Brokers' fetchers | 87, 64, 0.6 | 88, 57, 0.5 |

## What that shows

- **The median is mostly emits.** The commonest request waits for two in a row, and each is 2 to 3 ms slower. Its calls and reads add about 1 ms together. Only about 4% of requests wait for the audit.
- **The guard adds no step to an emit,** by its code. The brokers use the same CPU, but run a fifth less often, and each run is longer and waits longer for a core. So the likely cause is the fuller machine,
  multiplied by the hand-overs between threads in a round of copying. The audit's syncs on the same disk were not ruled out. A baseline beside five busy cores would tell the two apart.
- **The p99 is most likely pauses.** Services stand still about nine times as long in all, and one pause is half of the added p99. [Earlier](agent-cost.md) they followed the number of entries in the weak table. Slow requests were not matched with pauses one by one.
- **A busier loop hands over more.** Past half a core, `orWhenBusy` gives computing to a worker. That adds 0.4 wake-ups a request.
- The two worst seconds, at the first tightening, had a p99 of 101 to 125 ms. Most others had 53 to 80, so tightenings are not the main cause.

## Wrong guesses

- That threads wait behind the compilers for a core, which a shorter time slice would mend. The services' threads wait no longer for cores in sum than the baseline's do.
- That the guards add hops between threads. The loops of gRPC, SQL and Kafka all run less often on the guarded side.

The control nodes' threads were missed by the sampling. A profile of zones, checks and timers on a crowded machine caught only the services' start, and is not used.
