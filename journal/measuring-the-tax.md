# Measuring the tax

The goal is a tax of 1.05, and the measure could not see 5%. Three runs had given 1.17, 0.96 and 1.29, and in the second a baseline's emits
took 39 ms throughout, against 26 to 30 in the others. [Performance](../docs/performance.md) has the present figures.

## Why two baselines differed

I cut the evening peak down to its emits and consumers, so that a pair of baselines fits one machine of 8 cores and starts in a minute. Each run had
40 s of warm-up and six turns of 2 s, at 800 requests a second, on one of three machines.

| Build | p99, second side over first | Second side lower | p50 |
| --- | --- | --- | --- |
| "Take turns across machines, and charge each side its rest" | 1.12, 0.81, 0.98, 0.89, 0.67, 0.88, 0.79, 0.67, 0.76, 0.86, 0.89, 0.59 | 11 of 12 | 0.80 to 1.08 |
| "Give every side the same requests at the same age" | 1.01, 0.93, 1.08, 0.90, 0.91, 1.09, 0.85, 1.11, 1.17 | 4 of 9 | 0.81 to 1.11 |

The second build also has the brokers' shared journal, which took the median from between 18 and 79 ms to between 8 and 17.

- **The method had a bias.** Both sides began their warm-up together, so the second had each turn one turn later in its JVMs' life. While
  the JVMs still warm up, that is a gift to the second side, which was always the mesh. The sides also drew different arrivals, so their work
  differed by chance. Now all run one schedule, each a turn behind the last, and with nothing blocked their counts of calls are equal to the last one.
- **My first guess was leaders.** I printed them after each run. The workload's topics were dealt alike every time. The consumers' offsets were not: Kafka
  drew those leaders at random, and flushes that topic as often as a busy one. The stand-in now deals it too, and deals on many machines as well. In these few runs I
  could not tie any placement, or the choice of controller, to a slow side.
- **Most of the spread was the brokers' syncs.** Each broker synced partition after partition, so an emit's wait followed the disk. One
  machine's median went from 20 to 79 ms between two runs of the same thing. A slow round also gathers larger batches, which would explain the slow baseline's
  lower CPU. I did not reproduce that run, so this is the likely cause and not a proven one.

With all three changed, two baselines of the whole evening peak on 32 cores, at 9,000 requests a second and 16 turns (at "Tune the peer's rows and labels"):

| Figure | Before, 8 turns | Now |
| --- | --- | --- |
| p99 | 0.97 ± 0.12 | 0.97 ± 0.05 |
| p50 | 0.93 ± 0.03 | 0.99 ± 0.03 |
| An emit's median | a sixth apart in some runs | 0.995 ± 0.018 |
| CPU a request | 1.00 ± 0.01 | 1.003 ± 0.005 |

That is one run. The p99's error is still above 0.03. It comes from single turns, of 58 and 56 ms among others of 38 to 48. If it falls with the root
of their number, 0.03 takes about 50 turns. I kept the pooled p99 and did not take the median of the turns' p99s, which would be sharper, because it would
hide the stalls that the mesh itself causes.

## The resting side

A guarded cluster at rest took 0.9 cores during the baseline's turns, and the baseline 0.5 to 0.6 during its turns. Some of that is idle cost, and some is
compiling that was put off. Each side now bears one rest for each turn. That counts its idle cost twice, once in the turn and once in the rest, so it errs against the mesh: in one
run the ratio went from 1.081 to 1.094. What a resting side does to the other's waits is still not counted.

`bench-tax`, which ran whole runs in a row, is gone. Its baselines had differed by 1.35.

## Profiles

I ran the three sides in turns on three machines of 8 cores, with async-profiler in every JVM (`event=cpu,interval=5ms,threads,collapsed,loop=21s`), and
took four whole rounds of each process. All sides get the same requests, so the samples subtract by thread and by frame.

The first one, at 3,000 requests a second, overloaded the machines. It still ranked the causes, in µs a request on a baseline of 3,760: the audit and leases
about 290, compiling 220 to 280, the agent's marks on futures 54, the exits' watchdog 45, the JDBC guard about 30, and young collections 17.

The watchdog was my surprise. It did nothing but wake 20 times a second in each of 33 processes, at about 70 µs a time. It now sleeps while no
hand-over is open ("Let the exits' watchdog sleep while nothing is open"). A longer period would save more in busy processes, but a stuck write
would then hold up a tightening for longer.

The Kafka consumer, which misses its own benchmark by the most, was not worth mending for the main job: its threads took 172 µs against the plain consumer's 175 in
that profile, and 270 against 244 in the next.

A later profile at 1,800 requests a second had the watchdog at 6 µs. Its share of what the mesh adds fell from 8% to under 1%, on builds that differ in much else.

## The runs

All are `bench-turns` with the agent on and the workloads' own seeds, one run a line. CPU includes the rest. "Three machines" have 8 cores each and ran under the profiler.

| Workload, rate | Where, and build | p99, ms: baseline; mesh; peer | CPU a request, µs | Mesh's ratios: p99; CPU |
| --- | --- | --- | --- | --- |
| Evening peak, 9,000 | 32 cores, 73fce5e | 53; 146 | 2,389; 2,614 | 2.75 ± 1.30; 1.09 |
| Evening peak, 8,000, `--pin` | 32 cores, 9a87bc2 | 59; 68 | 1,977; 2,377 | 1.16 ± 0.21; 1.20 |
| Evening peak, 8,000 | 32 cores, e4d1f02 | 59; 92; 74 | 2,524; 2,885; 2,628 | 1.55 ± 0.37; 1.14 |
| Many labels, 4,000, 35 s of warm-up | 32 cores, e4d1f02 | 42; 51 | 2,252; 2,813 | 1.20 ± 0.35; 1.25 |
| Evening peak, 3,000 | Three machines, before the shared journal and the audit's frames | all overloaded | 3,759; 4,341; 4,017 | 1.16 for the CPU |
| Evening peak, 1,800 | Three machines, shortly before 73fce5e | 86; 138; 97 | 5,421; 6,473; 5,680 | 1.62 ± 0.45; 1.19 |
| Many labels, 800 | The same | 100; 102; 116 | 6,575; 7,902; 7,231 | 1.02 ± 0.19; 1.20 |
| Evening peak, 1,800 | Three machines, 5e6def5 | 125; 204; 141 | 5,629; 6,655; 5,775 | 1.63 ± 0.31; 1.18 |
| Deep trees, 500 | The same | 152; 200; 176 | 11,554; 13,689; 12,604 | 1.32 ± 0.56; 1.19 |

- In the first run the baseline held 12,000 a second and not 15,000, and the mesh did not hold 12,000, its lowest step. With `--pin` they held 14,000 and 12,000.
- A longer run of all three sides with steps of capacity, at 9a87bc2, passed the time that I had given it, and left no result. So the peer has no capacity yet.
- I aimed the deep trees at 10% of requests audited. The hot members' categories made it 7.3%.

Every ratio is worse than the 1.17 and 1.08 of before. Three things account for some of that: the agent is on, the rest is counted, and the baseline's p99 fell from about 130 ms to under 60, so
Kafka no longer hides the mesh. The warm-ups were also shorter, 100 s against 160, and with three sides at a third of the rate. The rise of the added CPU from 225 µs in the first run to 361 in the third
is not explained: the build, the rate, the warm-up and the host all differ.

The wait is for a core, though a quarter of the cores stay idle. In the pinned run each gateway's event loop had run for 54 to 57 s on the guarded side and 46 to 49 on the baseline, and
had waited 48 to 65 s in the run queue on either. I first took the single event loop for the limit, but those waits point at the scheduler. Why it leaves cores idle is still unknown.
