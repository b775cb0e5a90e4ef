# Brokers' recovery with many partitions

## The problem

After a crash of all brokers, sends stopped for 32 s with 60 partitions and for 195 s with 660. The goal is 15 s with 5,000.

`kafka.BrokerRecovery` of the benchmarks kills three brokers, and times their start until every partition has taken its next record at the right offset. All three share one machine and one disk, so that is 15,000 logs.

## What thread dumps showed

| Time went to | Change |
| --- | --- |
| A TLS connection for each partition and peer, to compare logs; two calls for each partition that changed its leader | One call for each peer, side by side, and one election for all |
| The kernel filling indexes: each was a sparse file of 2 MB, and the disk reads 8 MB ahead | Indexes of 200 KB, which a segment of 64 MB cannot outgrow; 32 logs at once |
| Our own syncs, in series: one for each partition at the start, and two at its first append | Side by side, as the logs open |
| Kafka's two syncs of each partition's epochs, at each change of leader | `EpochFiles` writes them with the log's next flush |
| Handing partitions back while others still caught up. Each former leader's fetcher rewrites a file of all partitions. | `Handback` waits until no copy has come back for 5 s |

Writing the epochs in the background would be simpler. But a flush could then overtake that write, and after a crash Kafka reads only unflushed segments again.

## Measured

On 12 cores of a busy machine, one run each: 47.9 s with only the first change, and 57.6 s under thread dumps. With the second too, 43.2 s under thread dumps.
With all five, three crashes in a row took 40.9, 27.9 and 26.6 s, while the machine's load was 100 to 200. The brokers' CPU fell from 302 s to between 162 and 180.
The first run had heaps of 384 MB, and the others of 1 GB. The last three changes were not timed one by one.

**The goal is missed.** In the first run, 11 s passed before any log was opened: the JVMs, the election, and the end of the old sessions. Kafka's recovery then maps, trims and syncs files for each partition.
A class archive, and no sync of producers' snapshots in a recovery, are the next things to try. Three machines with a disk each were not measured.

## A profile

In one recovery of 237 s of CPU, the JIT compilers took 90 s, and the threads that open logs 43. These were changed together, and the figures are their CPU in that profile.

| Time went to | Change |
| --- | --- |
| Registering each partition's metrics with JMX, under one lock: 7 s | `Loading` does that 20 s after the broker serves |
| Rewriting and syncing the epochs after all, since opening a log trims them: 7 s | That waits for the flush too |
| Trimming each index, and giving it its size back: 5 s | The last segment's are not trimmed |
| Writing and syncing producers' snapshots: 4.5 s | They are synced later, and before any orderly stop |

On 12 cores of a busy machine, two crashes then took 24.1 and 30.1 s. The first spent 4.3 s before Kafka started, 3.4 on the election, 2.5 on the old sessions, 2.4 on comparing logs, 5.8 on starting the last broker, and 5.7 on the sends.
So the controller now ends the sessions of restarted nodes at once, elections time out after 0.5 s, and logs' ends are read side by side.

On 32 quiet cores, in three runs each in turn, 84880290 took 25.3, 26.7 and 23.2 s, and the code with all these changes 17.7, 19.1 and 17.3 s. It also has other changes to the brokers. **The goal of 15 s is still missed.**

**Left.** Kafka fences the dead brokers one by one, so the last comes back as the leader of every partition. Each fetch walks all of them, and the benchmark's producer has room for only 512 batches at a time. A class archive was not built.

## A second profile

One recovery of 18.3 s, on a shared machine whose load was about 25:

| Seconds | Step | Its limit |
| --- | --- | --- |
| 4.4 | Until the controller starts | One thread loads and edits classes, and replays the journal |
| 2.6 | The election, and reading the metadata | A timeout of 0.5 to 1 s, and one thread |
| 2.1 | Fencing the old processes, and comparing logs | The controller's thread |
| 4.4 | Opening the logs | Four fifths of the CPU there go to recovery and to making each log's objects |
| 4.8 | Getting back in sync, and the sends | Nine tenths of the leader's handling go to fetches, each of which walks all 5,000 partitions |

The compilers took over a core of each broker throughout. Three changes were tried, and none is kept, since the machine's load of 40 to 280 hid any gain.

| Change | Seconds |
| --- | --- |
| None | 18.7; later 34.8 and 49.7 |
| Editing the classes during the replay, in the commit "Edit Kafka's classes while a starting broker replays its journal" | 20.2 and 22.2 |
| That commit, six compiler threads, shallow inlining and a heap of fixed size | 16.8 and 25.0, with 146 s of CPU where the row above took 171 and 178 |
| That commit, six compiler threads and more room for classes | 92.0 at the highest load, and 39.6 |

**The goal is still missed.** The first and last steps have the most room: a class archive like the control nodes', and a fetch that reads only the partitions that changed.
