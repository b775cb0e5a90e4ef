# The choices of 60 million members

**Problem.** An independent tester (a model) imported withdrawals into control nodes of 1 GB. UUIDs failed at 3.9 million, after 100 elections. Six million integers took 339 s and sent one enforcer 1.4 GB.
With 18 million UUIDs, one withdrawal would have sent each enforcer 2,246 bytes, twice. A restart of all roots took 26 to 86 s.

The limit for 18 million UUIDs is their 288 MB of keys and checks, which go to two wardens' and three roots' disks, and 18 million hashes: about 10 s on one client thread.

## Causes and cures

| Cause | Cure |
| --- | --- |
| A delta had each leaf that was touched, so that it fitted any edition since its base | `Trail` keeps the keys that the last 1,024 changes touched, and a delta names those. A change of over 20,000 is kept by its leaves |
| The shelf kept 64 editions with their old leaves | It keeps a mark for each, and the trail has 2 MB at most |
| Each batch of 20,000 random keys copied a quarter of the leaves | An import is sorted into 256 parts, which share no leaf. So all of it copies each leaf once |
| Each row was a message, an audit record, an entry in two maps and a remembered stamp | A list has one heading, one record for 2,000 members, and only raises the horizon. A row that meets a remembered choice, a padded or erased key, or another id with its key takes the old path |
| Four editions a second, of 20,000 rows | Lists wait for no pace, and three are under way at once |
| A root kept keys twice and checks once, and the checks fell into all leaves | An import keeps 48 bits of each check in its key's leaf, and asks the choices for the key: 16 bytes for 24 |
| A snapshot, a seed or a whole update was two to four copies of the state | A leaf is in memory the bytes that are stored, so these are ropes over the leaves. A state that only waits lies in a mapped file with no name |
| Snapshots came every 4,096 entries, on the thread that applies | They are due by the work of replaying, and another thread writes them |
| A holder that joined was sent everything in one message, and asked again every 500 ms | Pieces of 128 KB follow the connection's flow control, and the holder does not ask meanwhile |
| A UUID took eight regular expressions and three hashes | One loop and one hash |

## Options that were not built

| Option | Against |
| --- | --- |
| A delta as the difference of two editions | A key that was withdrawn and granted between them is in neither, so a holder of the edition in between would stay wrong. The reverse is a leak |
| The import as a Raft snapshot | It must merge with choices that go on meanwhile, and needs its own way into the audit, from which a restore takes it. Lists in the log reuse the order, the retries and the recovery |
| A mapped, sorted base with a small overlay, shared by all JVMs of a machine | Three lookups for each check, and compactions. Twelve copies are 0.2 GB for two purposes' integers, and 1.7 GB for 18 million UUIDs |
| Keys of 128 bits | They are in labels, rows, records' headers and SQL functions, so each of those needs a migration. The chance of one collision is still 1 in 5,000 |

## What failed

- **A root with 18 million UUIDs could not stop.** It reads its own disk to bid farewell, and Ratis kept the closed state machine, so two ledgers and a warden did not fit. It collected garbage for ever. A closed replica now lets go of its ledger.
- **A mapped file saved nothing at first,** and a restarted root ran out of memory. I had assumed that protobuf wraps a direct buffer, and version 4.36 copies it. `StoredState` now keeps the two large fields beside the message.
- Ratis purges only after 1,024 entries, and caches 200 MB of log. With entries of 3 MB, both had to come down.
- I expected an import of UUIDs to give as many exceptions as rows, and it gave 1.6% more. One hash in 64 has the top bits of a padded number, so it takes the old path and brings that number along.

## Calls that do not block

A stalled fence held a thread for each caller: 9,109 in one test. `ChoiceQueue` sends what has gathered every 40 ms, with at most eight requests under way, and one thread follows the fences.
With a single request under way, a change would wait for the 250 ms of the edition before its own as well. That was reasoned, and not built.

## Figures

[The manual](inner-workings.md#members-ids-and-figures-for-consent) has today's, from the tester's drivers. The changes were measured together, and each figure once.

| 18 million | Before | After | Goal |
| --- | --- | --- | --- |
| Import of integers | Over 10 minutes | 15 s, or 8 s from a program | 60 s |
| Import of UUIDs | Failed | 39 and 49 s; 74 and 85 s at a load of over 100 on 19 cores | 60 s |
| Elections meanwhile | 100 | None in five runs | None |
| Bytes a withdrawal to an enforcer: integers; UUIDs | 280; 4,492 | 6; 17 | 100 |
| Restart of all: integers; UUIDs | 26; 86 s, the latter with 3.9 million | 11; 17 s | 10 s: missed |

The restart's figure includes two commands' JVMs. With UUIDs a cold start reads, copies, sends, hashes and writes the 288 MB in turn, since each start founds a new log. 
One later profile of such a restart with UUIDs, on a machine too crowded to time it, found no step to remove. In CPU seconds on a root: replaying the old log 1.5, copying that state to a file 0.6, sending the seed 1.1 at its source or storing it 0.6, writing and loading the first snapshot 0.9, and packing the import's audit beside them 2.6.
Those come on top of a JVM's start, and rule 7 then lets nothing be fenced for one term of 4 s. To get under 10 s, a root would have to reuse its own snapshot when it equals the seed, which changes how a cold start is agreed. That was not built.

**Sending keys moved work to the enforcers, which I had not counted.** A leaf that arrives is only stored, while a key made its leaf be listed and packed again: 1 ms and 2 MB of garbage for an edition of 250.
With 2,000 enforcers on ten cores, the first round of `ConsentBenchmark` then had a median of 46 s, and the enforcers took 7.4 of the cores. Flipping the bit in a copy of the bitmap takes 0.18 ms and 220 KB, mostly for the copies of branches.
The three rounds then had medians of 34, 4.3 and 3.7 s, with a p99 of 5.9 s in the last and no lapsed lease. **So the goal of 1 s is missed there.**
Enforcers took 6.6 cores, wardens 2.4 and roots 0.5, of ten. That is 0.8 ms of an enforcer for each of four editions a second, if all four were made, of which applying is under a quarter. The rest was not profiled.
Each edition's fence needs all 2,000, so full cores become a queue. A fleet gives each enforcer its own, and has not run this.
