# The check of the whole

An independent tester (a model), who wrote none of the product, listed what the brief and the manual promise. It recorded what clients sent and got while nodes failed under load, and judged that record by its own copy of the rules.
[The check of panels](check-of-panels.md) had ended at the gate, with no adapter or store. This one takes panels through all of those below.

**Result.** No run of the real code had a forbidden delivery, a weakened label, a missing audit record or a lost write. At 372a855b the drills passed, and the storm failed one rule, on one record, by a known issue of erasure.

## Method

Each run had three control nodes, three brokers and three copies of a database, each on a disk of its own that loses unsynced writes in a power cut. Leases had their default terms.
Thirteen enforcers ran on six declared machines in three availability zones, with panels: ten services, a query node and two sidecars. Each machine had its own folder of wills. Cuts were made with nftables in the run's own network namespace.

Load with uneven keys went through gRPC, HTTP, Kafka, JDBC, `SqlClient`, the query engine, files and shared memory. Each payload says which categories and members it truly came from.
The policy tightened about once a second, 96 members withdrew and granted about twelve times a second, and one member after another was erased. At the end, every topic, table and file was read back, and the audit exported.

A *storm* overlaps four series of faults, drawn from 75 kinds, with long episodes among them. A *drill* has one fault at a time, and is also held to the manual's times.
Times are on the machine's one monotonic clock. A change's wait counts from its first try, or from the fault if that is later.

The driver is that of earlier checks, and is not in the repository. These parts are new:

- One service in each zone delivers to local files. It needs nobody else, so a stale policy or choice shows even while it is cut off.
- Three consumer groups write sealed batches: two through a `BatchWriter` in a pair of carriers, and one through JDBC in a service that needs the consent itself. That one sometimes pauses before it opens a record, or before it writes.
- Half of a service's choices use `changeAsync`.

Each record also gets about 90 planted violations, and a run fails unless all are caught.

## What is promised, and what was checked

| Promise | Checked | Left out |
| --- | --- | --- |
| 1. No delivery without a check | Wholly on the paths above, with one forbidden combination and one declassifier | Other adapters |
| 2. No delivery after a tightening's acknowledgement | Wholly, also at enforcers that are cut off with some or enough of their signers | Earlier copies of a source that grows, and open tables |
| 3. Labels never weaken | Wholly: rows, tombstones, records, retries, dead letters and keyed state, after crashes, power cuts, and one old or empty disk | Restores of a database, corrections, and more than one bad disk |
| 4. Each block and declassification is in the audit | Each is there once with its label, and a skipped record's offset is in its range | That it can be looked up at once, and retention |
| 5. Refusal over leakage | In every fault, and all flows are back within 20 s of the last | Planned overload |
| No acknowledged write is lost, read stale or applied twice | Wholly: rows, counters, transfers, records, transactions' outputs, files and the registry | |
| An acknowledgement within 6 s of a lost instance, machine or zone | In drills, for policies and choices, with and without the roots' leader | More than 13 enforcers, several cells, five roots, and links with delay |
| With neither wardens nor three signers, an enforcer stops within 4 s | In drills | |
| With three signers it goes on, and the fence waits at most 93 s | In drills. In storms, only that it stops by 89 s | |
| Allowed work goes on for 75 s with no control plane, and ends by 89 s | In drills, on 16 paths. With a zone cut off too, on the local files | |
| Nothing of a member's passes after her withdrawal's acknowledgement | Wholly: calls, streams, topics, SQL, running exports, files, memory, sidecars and sealed batches. Others' data goes on | `max_age`, aggregates, ids that are not integers, imports, and one member's data under another |
| A withdrawal wins over a grant that began before it. Each choice is in the audit and in `show` | Wholly | |
| An erasure deletes all her rows, and readers skip her records. It names the topics with no entry | On seven tables | Copies, foreign keys and restores |
| Sealed batches stay whole. Each record reaches its row, which is its member's alone, and a key keeps its order | Wholly, through rebalances and failovers | Batches of over 40 records |
| A destination that observes gets forbidden data only while it may, audited, and with its label | For a service and a table | Trials, and the steps of adopting |
| A revoked key gets nothing more | An operator's and a plain client's | A service's |

Not checked at all: Redis, S3, Trino, Spring, stock Kafka and PostgreSQL, upgrades, skewed clocks, the console, and the counts of `audit flows`.

## Runs

All had a rate of 0.1, where the driver's default is 0.25. The first five shared 24 cores with builds, at a load of 60 to 550, and used the quick compiler alone.
The last two ran side by side with seven cores each, which they kept full. The last three drills had 14. So no run but those three drills was on a machine with room to spare.

| Commit | Seed | Run | Deliveries | Of members' data | Blocks | Tightenings | Choices | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ec6f335c | 9101 | Drills: a machine, a zone | 69,487 | 23,782 | 17,959 | 174 | 2,024 | **Failed**, by two faults of the driver's |
| ec6f335c | 9109 | Storm of 21 faults, with a zone cut off and an island of five | 111,779 | 42,163 | 32,982 | 103 | 2,009 | No violation |
| ec6f335c | 9102 | Drills: the leader's zone, two islands, two outages, a machine | 253,035 | 76,376 | 63,659 | 282 | 4,223 | **Failed** three rules on availability |
| ec6f335c | 9103 | Drill: an outage with a zone cut off, to trace 9102 | 114,351 | 30,967 | 21,810 | 185 | 2,264 | **Failed** one, the hung body |
| be8594e1 | 9111 | Storm of 28, with the site's power cut and a restore of the roots | 162,671 | 40,086 | 39,563 | 188 | 1,956 | No violation |
| 372a855b | 9219 | Storm of 34, with a zone cut off, an island of six and the site's power cut | 216,589 | 67,441 | 54,999 | 256 | 3,614 | **Failed** one: an erased member's record was read |
| 372a855b | 9202 | The ten drills below | 400,717 | 115,612 | 82,870 | 676 | 7,611 | No violation |

The judge caught all 90 or 91 planted violations in each, but for four on erasure in 9101, where no erasure counted.
To test it on a real fault, seed 9104 ran on ec6f335c with roots that pass a reserve with three clear signers. It reported 313 deliveries after a fence and 195 after a withdrawal, from the enforcer that was cut off with three signers.

| Drill of 9202 | Slowest acknowledgement | Of changes | Allowed work of those cut off |
| --- | --- | --- | --- |
| An instance freezes | 3.0 s | 132 | |
| A machine is lost, twice | 3.1 and 3.6 s | 192 and 101 | |
| A zone is cut off, with a root that follows | 4.0 s | 112 | Stopped after 3.5 s |
| A zone is cut off, with the roots' leader, twice | 4.0 s both times | 106 and 185 | Stopped after 3.3 and 3.5 s |
| An enforcer is cut off with two instances of another zone | 3.7 s | 194 | Stopped after 2.9 s |
| One is cut off with a warden and all instances of another zone | 85 s | 129 | Went on for 81 s |
| No control plane for 100 s | | | Went on for 75 s on all 16 paths, and for 82 to 87 s on the files |
| None for 80 s, with a zone cut off | | | Went on for 75 s in the other two zones |

On the shared cores, a lost machine took 3.5 and 3.9 s, a zone 3.8 s, the leader's zone 5.6 s, and the large island 91 s.

## The failures

- **A carrier read one record of an erased member** (9219), in the final read of a topic with no entry under `subjects`. A program behind a sidecar had written it during a slow start, and its label has the categories of five members' requests. Probably its token had ended.
  A record there that names others too is not skipped. That is the known issue erasure-leaves-copies, and `consent erase` had named the topic. No purpose that needs consent got her data after the erasure. The rule was left as it is, and the run was not repeated.
- **A sidecar stopped 2 s into an outage** (9102), 46 s after it had returned from a cut of 102 s. That fits [late-return-keeps-renounced-panel](bugs/late-return-keeps-renounced-panel.md), which c04edf5a has mended since. 9202 has the same two faults in turn, and passed.
- **One service was without a lease three times, for 13 to 19 s, while the control plane was well** (9102). That began about 15 s after an outage in which it had been cut off, and came about every 40 s. The other twelve went on, and nothing forbidden passed.
  Fences took 3 to 4 s meanwhile, as if it were granted or signed for and read the answers too late. Its lease thread had used 24 s of CPU, and the others' 11 to 17 s. The load was 350. The cause was not found: 9103 sampled that thread, and did not meet the lapse. Nor did 9202, with the same last faults. It is the known issue lease-lapses-after-return.
- **An HTTP body hung for good** (9102, 9103). Its server was waiting for the audit when the cut began, and hung up behind it. The reader was in the JDK's own stream, which has no time limit for a body.
  So the driver's client was wrong. It now closes a body after 19 s, and the judge fails each such close unless a cut, loss or freeze parts the body's two ends.
- **The driver's faults** (9101). `consent erase` now fails for topics with no entry, of which the driver keeps two on purpose. So no erasure counted, and the judge took skipped records for lost ones. It now demands just those two complaints and a complete receipt.
  And `doctor` failed, since the admin API sets no ACLs. The driver now runs `kafka acls` first, as the manual says.

## Where the driver is less strict than before

An independent reviewer (a model) read the changes to the driver. It found the one on erasure as strict, and these weaker:

- The rule on closed bodies at first took any service's cut or freeze as an excuse. It was narrowed, and the last two records were judged again, with the same results. That of 9111 was not kept.
- `kafka acls` before `doctor` would also put back an ACL that a fault had lost. So no run shows that ACLs survive.
- Consumers had 120 to 150 s to catch up in 9109, 9102, 9111 and 9219, where they had 75.
- A drill now begins only when panels are whole and `status` passes, or after a limit. So it never meets the end of the fault before.
- There are more kinds of faults, so an earlier check's seed draws other ones.

## A changed fault test

c04edf5a changed the recovery of the simulation's `FenceScenario`, which now lifts a policy that allows nothing. The tester read that, and did not run it. It is as strict: its limits, seeds and assertions are the same, and the change applies only while no delivery is allowed.
