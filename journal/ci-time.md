# Winning back CI's time

**Problem.** `.ci/run` took 25 to 28.5 minutes, and three new adapters were about to add 1,500 core-seconds.

## Where the time went

No full run could be made for this, since others were using the machine. The table is counted from `.ci/costs.tsv` and the runner's rules, and it adds up to what runs took.

| Part | Seconds | How counted |
| --- | --- | --- |
| Installing, and then building | About 150 | The installs took 45 s by apt's log. |
| Jobs | 1,270 | 34,500 core-seconds, on the 85% of 32 cores above which no job starts |
| Cores that the runs with a timetable keep and do not use | 135 | Two lanes hold 16 cores for 515 s, and use 8.3. |

The first guess was a critical path, through lint's ten minutes or a long class. There is none: jobs start longest first, and the longest ends in the run's first half. The run is bound by its CPU, so splitting a class would only add JVMs.

Sampling each process of five jobs showed where that goes. In a node, the main thread and the first compiler take half or more. And in each workload, every control node spent 15 s on an archive of its classes for a next start that seldom came:
46 of 345 core-seconds in `date-night.json`.

## What changed

The gains are estimates, except where a measurement is given. A core-second is 1/27 s of the run.

| Change | Evidence | Gain |
| --- | --- | --- |
| One archive of classes for all control nodes, brokers and keepers | `RevivalTest`, 156 to 105 core-seconds. `LostSpanTest` (278, 274) and `WitnessedCopiesTest` (237, 250) showed none: their nodes mostly run. One run each, on 8 cores of a busy host. A node's main thread takes 0.4 to 1.5 s less. | 40 to 75 s, for some 1,700 starts |
| Such nodes write no archive of their own | No such process is left in the samples. | 25 s |
| Lint, the models and the simulation run on the timetables' idle cores, under `SCHED_IDLE` | They cost 990 core-seconds. | 35 s |
| The build runs while packages install | | 45 s on a fresh machine, and none on one that has them |

An earlier try gave up on archives, because each module's class path needed its own ([one queue](one-queue.md)). Nodes are production programs, so they can all start from the jars that `./pmesh` runs, with the test's own class path behind.
That takes one archive, of 46 core-seconds, and no training run: the first minute's nodes list what they load. `ClassArchiveTest` still covers a node's own archive.

Priorities once starved tests with deadlines. `SCHED_IDLE` goes only to jobs with none, and those give way at once. They still share caches and memory with the timetables.

## What failed, or was left

- **Lint cannot wait for idle cores.** In the first full run, with five cores of other work beside it, lint got so few that it met its limit of 30 minutes. It is an ordinary job again. The simulation took 735 s in that way.
- **JVMs with the agent cannot use the archive.** Two services of a workload died in `KlassFactory::check_shared_class_file_load_hook` on JDK 17.0.15, with no generated method handles in it. They gained little anyway.
- Running lint beside the build would have two Mavens download into one cache.
- Fuller cores or smaller budgets would gain most, and bring back the failures that they prevent.
- About 700 guarded JVMs each spend 5 to 19 s in their main thread. A quicker start of the agent is the largest gain that is left.
