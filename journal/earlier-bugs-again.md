# The earlier bugs, run again

**Question.** Independent testers (models) left scripts for the bugs of earlier releases. None had run since the barriers, the SQL planner, the fence and the modules were redesigned. Did any bug come back?

**Answer.** None did. One more independent tester (a model) ran them all at ec6f335c, on a build that did not change meanwhile.

| Set | Scripts | Right | Standing | At 98179f1a |
| --- | --- | --- | --- | --- |
| Bugs of 135fd41f, of which 86 have rank 1 | 145 | 144 | store-faults-outruns-keepers | 143 right |
| Leaks in ordinary set-ups | 15 | 15 | | All right |
| Inputs after libraries' bug reports | 12 | 12 | | All right |
| Leaks through the heap | 60 | 60 | | All right |
| Finds at 98179f1a, with the part of a JDK object | 17 | 16 | scheduled-loader-has-no-zone, mended since | All stood |
| A failed write in the recovery of broker 0, 1 or 2 | 3 | 3, each with 100 of 100 records | | One lost all |
| An erasure, and a copy made with a window function | 1 | 100 rows, and no faith afterwards | | Both wrong |

Of the heap's 57 harmless cases, three gain a label, [as before](heap-barriers.md): another slot of an array, another cell of a Guava table, and a framework's call whose result is dropped. So do 9 of the 13 that share a slot.

At 62ab3d78, the heap's cases and 24 scripts ran again, and all were right: seven finds, fourteen of consent and the fence, whose code had changed since, and the three others that had given no answer at first.

## What stands

| Script | Cause |
| --- | --- |
| [store-faults-outruns-keepers](bugs/store-faults-outruns-keepers.md) | Rank 3, known, and no regression. With one core that two busy loops share, the restored shard served at second 86 of a run of 84. |
| [scheduled-loader-has-no-zone](bugs/scheduled-loader-has-no-zone.md) | A needless refusal that had been left on purpose. Mended in c5eb11ed, and its script is right since. |

The script of one-block-fails-batch is now right, since all 99 allowed records are stored. [The bug](bugs/one-block-fails-batch.md) stays open for what other clients are told.

## Scripts that gave no answer at first

| Script | Cause | Change | Then |
| --- | --- | --- | --- |
| commands-trust-revoked-node, commit-uses-dropped-approval | They hung. Their probe's main thread took its verdict from a `FutureTask`, which [now has its task's label](bugs/task-on-its-own-thread-unlabelled.md), and waited for the next command with no answer printed. | The probe of all control scripts joins the thread. | Right |
| import-undoes-withdrawal | 600,000 rows were imported before she could withdraw. | The import is frozen once its first row is in force. Five members withdraw, as rows are now sorted. | Right |
| operator-delete-unlabels-read | `erase` exits with 1 and asks to be run again when a query holds the table for 20 s, as at 98179f1a. | It is run again, and must then succeed. | Right |
| The heap's cases | They had not ended after 900 s, at a load of 150 to 260. | 1,500 s | Right |

Four changes followed the changelog: the packages `dev.pmesh.stores` and `dev.pmesh.traffic`, `control found`, and a source for an edge's paths.

**Limits.** Each script is one sample, and ran once with its trigger. None ran with its trigger left out, or on the old code. The load was 60 to 540 on 32 cores.
To save CPU, about 130 of the first pass, and all of the second, ran on a JDK 17 with the first compiler only, whose control nodes wrote no class archive.

## The promise check

Each run has `--consent --rate 100 --recovery 45`. `--reserves` gives the shipped term and reserve.

| Commit | Options | Load | Transfers | Faults | Tightenings | Result |
| --- | --- | --- | --- | --- | --- | --- |
| ec6f335c | `--reserves --seed 4101 --seconds 120` | 200 to 330 | | | | Not judged: [the check restored a backup that it had not taken](bugs/check-restores-no-backup.md) |
| ec6f335c | `--stock --faults processes --seed 4102 --seconds 70` | 160 to 230 | 20,872 | 30 | 12 | **Failed:** 20 stalls, of up to 41 s where 20 s is the bound. No other violation. |
| ec6f335c, with that fix | `--reserves --seed 4101 --seconds 120` | About 150 | 47,718 | 41 | 37 | **Failed:** 15 stalls, of up to 40 s. No other violation. |
| 62ab3d78 | `--stock --faults processes --seed 4102 --seconds 70` | Under 20 | 87,008 | 30 | 143 | No violation |
| 62ab3d78 | `--reserves --seed 4103 --seconds 240` | 6 cores, shared with an upgrade's run | | | | **Failed,** and not judged: no policy was committed for three minutes |
| 62ab3d78 | `--reserves --seed 4103 --seconds 240` | 6 cores | 101,303 | 108 | 39 | **Failed:** 21 stalls, of up to 45 s, and five flows absent from the last 10 s. No leak, loss or missing audit record. |
| 62ab3d78 | `--reserves --faults processes --seed 4104 --seconds 70` | 6 cores | 41,172 | 29 | 30 | No violation. The longest stall that no fault excused was 18 s. |
| 99101b1a | `--reserves --seed 4103 --seconds 240` | 18 free cores | 191,361 | 113 | 190 | No violation. The longest such stall was 8 s. |

The programs of 62ab3d78 are those of 16e3a13b, after which this was written.

In the two runs of ec6f335c that were judged, a service took 20 to 53 s to restart and a control node up to 29 s. In the run on free cores they took 5 to 10 s, and 2 s.
Few flows moved while those runs' faults went on, so their lack of leaks says little.

Six cores are too few for all faults at once, and the manual asks for more than eight.

- In the run that shared them, a root took 10 to 38 s to start, and the timeline killed them faster. They served again about a minute after the last kill. Two copies of the database could not be rolled back, as their snapshots had no data.
- In the next, a service took 20 to 57 s to start. The five absent flows are all of `match`, which was killed at second 229 and listened again at 272, of 285. Its pool of connections was then still timing out.

Starvation fits all of this. To test that, a maintainer then ran seed 4103 once more, with the same programs and options on 18 free cores, and it passed. Nothing was mended in between, so the stalls on few cores remain the known issue stalls-under-many-faults.
**That is the only run with all faults that passed.** The one of seed 4104 is lighter, and does not replace the others.

## The faults that plain use met at 98179f1a

The tests named here exist. That each fails at 98179f1a was not checked again.

| Fault | State | Shown by |
| --- | --- | --- |
| A failed write in a recovery empties a partition | Done. Only Kafka 4.4.0 was tried. | The three probes; `FaultyRecoveryTest` |
| One copy on a user's own brokers | Done | `StockCopiesTest` |
| Work that a Kafka handler leaves in shared state | **Open.** To refuse it [stops stock libraries](bugs/kafka-work-unseen.md). | |
| An erasure leaves the mesh's own copies | Done for guards' copies. Brokers' disks and unrecorded copies are known issues. | The erasure's script; `ErasedCopiesTest` |
| A task's result on its own thread, or in a scope | Done | Two scripts; `OwnThreadsTest` |
| Holders that fail open | Done for all six kinds. A listed framework's own state is a known issue. | Seven scripts; `UnknownHoldersTest` |
| Heap dumps and flight recordings | Done for those that Java code makes, and for readers. Nothing stops the JVM's own. | One script; `DumpsTest` |
| What nobody declared is public | **In part.** Done for a request's input, logs with no attributes and change capture. [Columns filled before enrolment](bugs/K24.md) are open. | `RequestInputTest`, `ChangeCaptureTest` |
| Empty roots pass for a new control plane | Done | `FoundingTest` |
| A window function's copy reads as empty | Done while nobody has withdrawn. After one withdrawal, a purpose with consent gets none of its rows, which is a known issue. | The erasure's script; `UnattributedRowsTest` |
| The console and `consent show` claim too much | Done by their tests. No browser was used here. | `ConsentAnswersTest`, `ManyNamesTest` |
| `COPY`, a sidecar's 502, and one record that fails a batch | Done, except that clients other than Java's are told that stored records failed | Three scripts; `MixedBatchesTest` |
| Five assumptions about libraries | Done | `OtherJdksTest`, `JvmsTest`, `ReplicaTest`, `ReadsTest`, `NewTextsTest`, `StuckCancelTest`, `TracerVersionsTest` |
