# One queue for all checks

## The problem

A full run took 50 minutes on 32 cores, so it was seldom run whole. Maven starts a module only when its dependencies' tests have ended, and the starter,
the workloads and JDK 25 then followed one by one.

## Options

| Option | Outcome |
| --- | --- |
| More forks in Surefire, or one Maven for each module | Not tried. Neither can order classes across modules, nor tell a class of half a core from one of four. |
| Cores pinned for each run with faults | Not tried. Such a run uses 0.3 to 4 cores in the mean, and many more while its nodes start, so pinned cores would be mostly idle and still too few. |
| One queue, a JVM for each class, and a budget of measured cores | Chosen. Runs with faults keep a quarter to spare, the others run under `nice`, and the former get a network namespace. |

The runner is Java with no dependencies, so `./test` can compile it with `javac` and leave the one build to it.

## Waiting was not the whole problem

We expected the queue alone to do it. Its first run, on a machine that other builds shared, used 24,300 CPU-seconds: 12.7 minutes of all 32 cores before any new test.
Most went to optimizing compilers in JVMs that live for a minute. The launchers already drop those below five cores, so each job's JVM now sees four.
One run each, on a busy machine, and with other changes between them:

| CPU-seconds | 32 cores seen | 4, and the first compiler only |
| --- | --- | --- |
| `RootFaultsTest`, before its split | 334 | 251 |
| `UpDownTest` | 233 | 122 |
| `TwoWorldsTest` | 178 | 81 |
| `KeyedStateTest` | 93 | 43 |
| `SimulationTest` | 66 | 33 |
| `HttpContractTest` | 30 | 13 |
| All jobs | 24,300 | 16,400, with more tests |

Optimized code is still covered by the runs on JDK 25 and by the workloads `demo.json` and `faults.json`, which see the whole machine. The second was limited too at first.
An independent tester (a model) pointed out that its faults follow a timetable, so slower nodes change what it tests.

## The result

`.ci/run` in a fresh clone passed in 13 min 26 s, with 20,500 CPU-seconds, so it is now bound by the CPU. With budgets alone it took 12 min 44 s, and failed.
In the crowded first minutes, a dozen classes and scripts still take over two minutes.

## The same tests

Surefire's dry run at 87e1fe6a lists 1,896 test methods in 301 classes. The queue's first run had every one of them, and 203 more. A dry run leaves out
parameterized tests, and a few were new. `SelectionTest` fails if a class with tests has a name that the runner would miss. The long classes were split with no change to a test's steps.

## What went wrong

- A variable `PMESH_POSTGRES_18_BIN` failed every Spring test, since Boot binds it as `pmesh.postgres[18].bin`.
- With no costs yet, all eight workloads started at once, and the load passed 300.
- At a load of 250 from other work, `faults.json` left the roots without a lease to give. It rolls one root back 21 s after wiping another, and the first had probably not caught up.
  Priority only holds against the run's own jobs.
- Budgets alone did not protect the runs with faults. They had been measured on a busy machine, which made them too small, and all the longest jobs started their nodes in the same minute.
  Up to 320 threads waited for a core, and the promise check's short run stalled for 20.5 s, where 20 is its bound. Now no job starts while over 85% of the cores are in use,
  and the four runs with faults under load weigh nine times as much as any other.
- A refused socket made a test wait out two limits of five minutes, long after all else had ended. A job's limit is still 30 minutes.
- Priorities then starved the others. They weigh threads, and a run with faults has thousands. `KeyedStateTest`, with a real broker and the lowest weight, took 209 s for 43 s of CPU, and once its broker
  was fenced. So no job has a priority now. Those with a timetable run two at a time, and all others are pinned to the other half of the cores until they have ended.
- `PrivacyAnswersTest` sends traffic for six seconds however slow its nodes are. At a load of over 100 from other work, two of its cases found no deliveries, so it now counts as a run with a timetable.

## Why 15 minutes is out of reach now

With 4,729 tests a run took 20 min 32 s and 28,700 CPU-seconds, which alone is 15 minutes of all 32 cores. In a profile of one workload and five classes, main threads had 40% of the CPU and the first compiler 18%:
most of a run is JVMs that start. Each option below ran once, beside its control, on a busy machine.

| Option | CPU-seconds: without; with | Taken |
| --- | --- | --- |
| Lint with four cores seen and the first compiler only, on three modules | 469; 220, in no more time | Yes |
| A budget of 1.4 cores for a short job, which is what 270 of them used. At 2, the last two minutes left 14 cores idle | | Yes |
| Huge pages; later compiling; a larger first metaspace, in `RevivalTest` | 136; 133, 138 and 135 | No gain |
| One archive of the libraries' classes for all of a module's JVMs, in `RevivalTest` and `OperationsTest` | 130; 93, and 197; 148 | No |

The archive needs a training run and 19 s for each class path, and by estimate saves one minute of the twenty. With the JDK's generated method handles in it, a JVM that had attached the agent crashed.
To fill the cores that the runs with a timetable keep free would save up to two minutes, and bring back the failures above.
