# The independent promise check

A model that wrote none of the product made `promisecheck` from the promises, the manual, the examples, the team's notes
and public signatures. It opened the source only after the judge was committed (626caf5), to plant bugs. Its clients and
timeline changed after failed runs. A third model later undid that and widened the check: see [the last part](#strict-again-and-wider).

## The hard part: dating a delivery

A timestamp in the handler can be later than an acknowledgement with no promise broken, if the process froze between the
check and the handler. The sender's timestamp is safe, but excuses exactly the case that matters: bytes that wait in a
frozen receiver. So each hop has the latest time that must precede its check (the start of the executor's task, the
handler's last return, another process's last look at the file). No run gave a false alarm about the fence.

## Runs

The one machine had 32 cores and a load of 25 to 360 from other work. The 13 machines were VMs of 1 or 2 cores, judged
with 100 ms of clock skew.

| Seed | Where | Transfers | Faults | Tightenings | Verdict |
| --- | --- | --- | --- | --- | --- |
| 3 | one machine, 2 cells | 1,555,695 | 79 | 60 | Table traffic never resumed: the check restored a dump without its role |
| 4 | one machine, 5 roots | 1,835,138 | 86 | 70 | Clean |
| 5 | one machine, 2 cells | 2,653,081 | 114 | 77 | 183,567 records unconsumed |
| 6 | one machine | 2,063,334 | 107 | 42 | 172,653 records unconsumed |
| 12 | one machine, 2 cells | 2,524,668 | 87 | 101 | Clean |
| 13 | one machine, 5 roots | 2,631,616 | 80 | 105 | Clean |
| 21 | 13 machines | 1,194,266 | 69, with 8 power cuts and 5 partitions besides | 81 | 281,297 records unconsumed |
| 23 | 13 machines, single failures | 2,082,840 | 9 | 75 | Clean |
| 31 | one machine, 2 cells | 2,786,457 | 117 | 195 | Clean |
| 32 | one machine, 5 roots | 3,258,493 | 102 | 240 | Clean |
| 33 | one machine | 2,823,128 | 101 | 162 | Clean |
| 34 | one machine, 2 cells, batches of 50 | 3,401,215 | 107 | 234 | One unexplained death, from the way the run was launched |
| 51 | one machine, 2 cells, at 2c78c87 | 2,907,532 | 124 | 147 | Clean |
| 52 | one machine, 5 roots, at 2c78c87 | 3,377,742 | 103 | 225 | Clean |
| 53 | one machine, 2 cells, single failures, at 2c78c87 | 2,196,423 | 15 | 214 | Clean |
| 54 | one machine, single failures, at 2c78c87 | 2,197,119 | 9 | 190 | Clean |

2c78c87 was the head when the product's code was frozen. A run of it on 13 machines was planned, but no machines could be
started. So seed 21 is the only run of the unaltered product with power cuts and partitions, and its verdict was not clean.

No run had a forbidden delivery, a broken fence, a weaker label, a missing audit record or a stranger who got in. Three
of the power cuts hit all wardens at once, in a steady stream of blocks.

The unconsumed records were traced to the check's own clients, but those seeds were not run again:

- Seeds 5 and 6 ended after a fixed 15 s while the relay was still working through a backlog, at about 5,000 records a
  second. The run now waits for the consumers' offsets, and still demands every record.
- In seed 21 Kafka fenced two static members that had just restarted during a coordinator change. The adapter gave up
  and reported it through `ended()`, which the clients ignored. They now exit and are restarted.

Seed 2 was abandoned because the check's admin kept approving a change that was already committed. Seeds 7 to 11 never
started, for the enrolment bug below.

## A second look at those changes

A second model, which wrote neither the product nor the check, read the changes and the failed runs' records, and ran the
seeds from 31 on. The judge's rules are as they were. The run is more patient than it was, and not every cause was the check's alone.

| Seed | What the records show | Whose fault |
| --- | --- | --- |
| 3 | `pg_restore` failed for want of the role. The manual already said to create it. | The check's |
| 5, 6 | The missing records are the tail of each partition, with no hole before it. The relay was still taking 3,000 to 7,000 a second when it was stopped. | The check's: no promise sets a time |
| 21 | Again only tails. Both consumers were fenced while a broker logged that it was no longer their coordinator. | Shared. The clients ignored `ended()`, but the manual named it only for transactions. It now covers this case. |

Three things became looser, until they were put back:

- Consumers may take 95 s to catch up, not 15 s. Every run from seed 31 on had caught up within 6 s, so none needed that.
- The same commit raised the consumers' batches from 50 to 500 records and did not say so. The relay makes one onward call
  a batch, so it clears a backlog faster. Seed 34 was run with 50 again, and every record arrived in time.
- A fenced consumer is restarted and no longer fails the run. That happened once in seed 32, which the earlier clients would
  have failed. The adapter still does not rejoin by itself.

Nothing bounds a stall during the faults: in seeds 12 and 13 a consumer got nothing for 50 s or more.

In seed 34 the relay ended with `SIGHUP` while the check had it frozen, at the moment when the shell that had put the run in the
background exited. A short script with none of the product did the same to a stopped child. The run broke no promise, was not
repeated, and is left out of the totals.

## Single failures (seed 23, each control node both root and warden)

| Failure | Measured | Goal |
| --- | --- | --- |
| One control node killed, 4 times | Nothing refused. p99 of that second 14.7, 10.9, 17.0 and 23.0 ms, against 14.3, 12.5, 14.3 and 13.2 before | none; twice the usual |
| An enforcer killed; frozen | Acknowledged in 4.2 s; 3.8 s | 6 s |
| All control nodes killed, once | First allowed call 4.8 s after all were listening, 8.1 s after their start | 2 s: **missed** |

The load was 3,000 records and 750 calls a second, which is not the machines' capacity.

Seeds 53 (separate wardens) and 54 repeated this at the same rate on the one machine, whose load was 25 to 65:

| Failure | Measured | Goal |
| --- | --- | --- |
| One control node killed, 8 times | Nothing refused. p99 of that second 15.4, 5.8, 8.2, 5.3, 9.1, 22.4, 60.4 and 16.4 ms, against 10.9, 8.5, 7.5, 8.1, 7.8, 6.8, 38.9 and 32.2 before | none; twice the usual: **missed once** |
| An enforcer killed; frozen | Acknowledged in 4.4 and 3.5 s; 4.2 and 4.2 s | 6 s |
| All control nodes killed, twice | First allowed call 0.8 s after all were listening, 3.4 and 3.2 s after their start | 2 s: met only if counted from listening |

The machines differ from seed 23's, so the quicker return does not show that its delay is gone.

## Bugs found in the product

- `AdminClient.apply` failed with `CANCELLED` when its node was stopped gracefully, leaving the outcome unknown during a
  rolling restart. It now goes on to another node.
- After a total outage the roots were silent for 5 s between listening and pledging. That is seed 23's miss.
- `Enrolment.enrol` failed from da23ffd until 26ba351. Five runs and the short test hit it; someone else found it first.

## Planted bugs

| Bug | Result |
| --- | --- |
| A Kafka batch takes its last record's label, not the join | Caught by the short run: 13,034 weaker labels, 613 forbidden deliveries |
| The audit's `sync` does nothing | Caught by one power cut of all wardens: 7,686 records missing |
| A grantor is clear as soon as it has a version | **Missed twice**, then caught: 25 deliveries after an acknowledgement |

The early acknowledgement hid because a push usually reaches the enforcers before the admin hears anything. It shows when
all wardens are frozen while the roots serve. The first run had no separate wardens, and in the second the roots were
still recovering during that freeze. Every timeline now begins with that fault alone. Of the runs above, seeds 12
and 13 and those from 31 on with overlapping faults have it, and the short test, whose roots were its wardens, could not be relied on to catch this bug.

## Strict again, and wider

A third model, which also wrote none of the product, worked from the manual, public signatures and the test kit's web server.
Of the product's source it saw only the three planted lines and their context.

It put back 15 s to catch up (10 s in the short test), batches of 50, and failure for a consumer that ends. The judge now applies the
15 s itself. Before, consumers on other machines had for as long as they were left running.

Then it compared the check with what the manual promises:

| Promised | Before | Now |
| --- | --- | --- |
| gRPC, Kafka, SQL by key, files, declassification | Checked | The same |
| HTTP bodies, redirects, labels that rise in a streamed response | No | Checked |
| No part of a log event leaks, and each block is audited | No | Argument, built message, cause, key-value pair, MDC |
| Joins, subqueries, windows, ranges, `INSERT ... SELECT` | No | Through the guard, `QueryClient` and a plain client, also with permitted rows only |
| A transaction's output appears once or never | No | Checked; one in 50 is made to abort |
| A frozen or killed query engine; a rolled-back volume; two primaries; a full audit disk | No | Injected |
| Allowed flows wait, but not for ever | Only at the end | A bound on each stall |

What is still left out is listed in [the manual](../docs/promise-check.md#what-it-cannot-see).

Scans of `notes` would have proved little, since its high-water label holds every category within a second. So four small
tables hold one or two categories each, and a tightening decides who may scan them.

A plain limit on stalls was no use: with five series of faults overlapping, a correct flow stands still for a minute. So time counts only
while all that the flow needs is up. The records of seeds 12 and 13 had up to 15.2 s of that outside the database flows, whose
outages were not yet recorded. The bound was set to 20 s before the first run with faults, and has not moved. Seed 104 failed it with
what looked like the sum of many short recoveries, and the checker meant to replace the sum by the longest single piece. Printing that piece
first showed 17 s in one stretch, which was a real bug.

### Runs of the widened check

The runs on one machine up to seed 107 shared their cores at a load of 30 to 160. Machines were VMs of 2 cores. The last five, at 21ab112,
were clean: seeds 125, 134 (repeated after its fix), 138, 139 and 140, with 12,543,450 transfers, 529 faults and 974 tightenings.

| Seed | Where | Transfers | Faults | Tightenings | Verdict |
| --- | --- | --- | --- | --- | --- |
| 100 | one machine, a trial | 64,671 | 0 | 9 | **Failed**: no `initTransactions` |
| 101 | one machine, 2 cells | 937,592 | 64 | 89 | Clean |
| 102 | one machine, 2 cells | 2,505,984 | 122 | 109 | **Failed**: backlog and a stall |
| 102 | 17 machines, 2 cells | 3,249,818 | 123 | 257 | Clean |
| 103 | one machine, full disks | 500,776 | 53 | 93 | Clean, but no disk was full |
| 104 | one machine, full disks | 465,761 | 53 | 78 | **Failed**: SQL stalled |
| 105 | one machine, full disks | 705,684 | 110 | 61 | Clean |
| 106 | one machine, 5 roots | 1,040,261 | 88 | 164 | Clean |
| 107 | one machine | 944,076 | 98 | 135 | Clean |
| 111 | 13 machines, power cuts | 1,748,720 | 97 | 156 | **Failed**: a client hung |
| 112 | 17 machines, single failures | 3,380,291 | 25 | 304 | **Failed**: the check's duplicate keys |
| 114 | 17 machines, 5 roots | 1,902,380 | 77 | 226 | Clean |
| 115 | 13 machines, single failures | 4,266,108 | 16 | 410 | Clean |
| 121 | one machine, 2 cells, at 732bc03 | 3,233,231 | 127 | 160 | Clean |
| 122 | one machine, full disks, at 732bc03 | 2,590,487 | 107 | 97 | Clean |
| 131 | 13 machines, power cuts, at 732bc03 | 1,737,694 | 100 | 173 | Clean |
| 132 | 17 machines, single failures, at 732bc03 | 3,376,692 | 18 | 329 | Clean |
| 123 | one machine, 5 roots, at 839b69b | 3,537,934 | 126 | 178 | Clean |
| 124 | one machine, at 839b69b | 2,883,430 | 98 | 127 | Clean |
| 133 | 13 machines, power cuts, at 839b69b | 1,715,541 | 97 | 147 | Clean |
| 134 | 17 machines, 2 cells, at 839b69b | 3,068,697 | 114 | 207 | **Failed**: a call hung |
| 136 | 13 machines, power cuts, at b7d3006 | 1,692,413 | 101 | 172 | **Failed**: clocks had drifted |
| 137 | 17 machines, 5 roots, at b7d3006 | 2,921,587 | 84 | 194 | Clean |

The one p99 over twice the usual was in seed 112, for a root killed 2 s into the run. The next worst was 17.0 ms against 8.7.
Database flows come close to the bound on stalls in clean runs, at up to 19.3 s.

### Mistakes in the widened check

- Seed 103 passed with "full disks" that were mounted one folder away from the audit. No warden had logged a full disk. The
  check now fails if the mount is empty.
- Its copies raced with its inserts, and the duplicate keys failed seed 112 as an outage. Copies now go to older keys.
- It did not call `initTransactions`, which the manual had not mentioned. That failed seed 100, a trial without faults.
- It did not record when a process was listening again after a power cut, so that start counted as a stall. No run failed for that;
  seed 111 came to 19.8 s.
- On two cores the short run failed twice: 19 JVMs got a tenth of a core each, and a killed one took 46 to 87 s to listen. Flows had
  not resumed by the end, the relay was 1,678 records behind in one, and stalls reached 33 s. No safety rule was broken. The checker then
  **loosened the test** (7ed9f3f): a longer warm-up, 110 s to recover on small machines, fewer questions, and no bound on stalls. One more run on two
  cores was cut off by a time limit, and the next had a stall of 20.4 s. A fourth model objected, and b7d3006 put all four back. So the
  short test needs more than two cores.
- Its watcher skipped a garbled line in the sink's file, which the old one had failed on. b7d3006 put that back too. The files of the
  ten local runs that were searched afterwards had no such line.
- It assumed that the machines' clocks stayed within 100 ms. Seed 136 failed with 15 blocks that no version seemed to explain. The five that were looked
  up in the audit name a version, and in each of the four compared, that version was proposed just afterwards by the admin's clock. The consumer's clock was then measured at 130 ms behind.
  The limit stayed, and the clocks were set before the last four runs on machines. In the runs before, a late delivery could have hidden in that drift.

### Bugs found in the product

| Seed | Seen | Cause, as its owner found it |
| --- | --- | --- |
| 104 | All SQL in four processes hung until 19 s after the database was back | It had crashed again during its takeover, and the next run sat out the dead claim |
| 111 | A plain client hung for good after the engine's machine lost power | No keepalive on SQL connections |
| 134 | A blocking gRPC stream never returned, deadline or not, after its caller was frozen and its server died | A denied stream whose connection had closed was never ended |

The first two were fixed in a17c67a. The third came back in two of four callers when those two faults were repeated ten times, and was fixed in 9b75cc4.

Seed 102 failed twice over, on cores that it shared at a load of up to 158:

- The relay ended 259,401 records behind. Each of its batches writes a line that is nearly always blocked, so it waits for the audit once
  for every 50 records. That wait was 10 ms early in the run and 100 ms late, which allows 500 records a second of the 3,000 sent. Calls and Kafka
  writes were as slow, and the wait fell to 6 ms in the second after the load ended.
- Table writes stalled for 21.8 s in several pieces. The longest was a writer that took 9.5 s to get going around its own restart and freezes.

The same seed and rate on 17 machines, still without a17c67a, was clean. That points at the shared cores, but does not make the first run pass.

### Planted bugs, again

| Bug | Result |
| --- | --- |
| A batch takes its last record's label | Short run: 17,354 weaker labels, 966 forbidden deliveries |
| The audit's `sync` does nothing | 13 machines, one power cut of all wardens: 14,821 records missing |
| A grantor is clear as soon as it has a version | Short run with five roots: **missed**, then caught twice, with 26 and 21 late deliveries |

Separate wardens were not enough. The changes drawn during the freeze happened to ban nothing that was not banned before it. The admin
now starts with no bans and imposes all of them in the freeze. That run was built before the fix for rolled-back volumes, and the new fault
caught that gap too, with 8 weaker labels.

## After the first release

Another model that wrote none of the product worked from the manual and public signatures, and applied the planted bugs as a ready patch.
It went through what the manual promises and the check could not see.

| Promise | The difficulty | What the check does |
| --- | --- | --- |
| Old and new processes work together | Stores must really be the old build's | The check's own jar runs on the old build's jars, which also tests that the public API still links |
| A restore revives no old policy | A revived policy shows only where it differs | The backup bans nothing and the last version bans all. Every other time, nobody who knew better survives. |
| Three times the capacity is shed | A busy handler's queue is the application's, and recording every send of a storm would cost more than sending it | The audit's capacity is lowered by starving the wardens, one send in 300 is recorded, and the judge verifies the ratio |
| Wall clocks do not matter | The record is dated by the wall clock | libfaketime steps it for one process, which dates its records by the machine's monotonic clock and notes each step that it sees |
| A key's label outlives `remove` and restarts | | Two services keep keyed state in every run, judged like rows |
| Every version is kept | | Every run reads each version's text back |

No existing limit or fault series was changed. Two things in the new overload run changed after it had passed, in seed 202: the storm grew from
200,000 to 300,000 sends a second, since the ratio had been only 3.3, and losses before the first surge stopped counting.

### Runs before the code was frozen

These shared 18 cores with builds and tests, at a load of 15 to 115. Rates were 500 to 1,000.

| Seed | Code | Faults of kind | Transfers | Faults | Tightenings | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 200 | fcd9927 | full disks | 955,367 | 112 | 140 | **Failed**: a pool never connected again |
| 201 | fcd9927 | restores | 373,915 | 71 | 107 | Clean |
| 202 | fcd9927 | overload | 695,853 | 6 | 164 | Clean |
| 203 | fcd9927 | clocks | 287,668 | 61 | 130 | Clean |
| 204 | fcd9927 to 27fa7b8 | all | 957,686 | 106 | 177 | Clean |
| 205 | 2e5c9a4 | all | | | | **Failed**: wiped nodes never restarted |
| 206 | 70fa6f5 | full disks | 928,827 | 136 | 177 | **Failed**: a consumer gave up |
| 207 | fcd9927 to 62b84b3 | processes | 556,442 | 101 | 69 | **Failed**: SQL stalled for up to 37.6 s |
| 208 | 432f084 | all | 1,026,027 | 108 | 173 | Clean |
| 206 | fde8286 | full disks | 804,235 | 136 | 126 | Clean |
| 200 | fde8286 | full disks | 790,495 | 112 | 71 | **Failed**: SQL stalled for 22.1 s |
| 211 | fcd9927 to 20b066e | all | 924,611 | 99 | 181 | Clean |
| 212 | 20b066e | restores | 361,991 | 74 | 96 | Clean |
| 213 | 20b066e | overload | 677,496 | 6 | 143 | Clean |
| 214 | c09b80c | clocks | 351,736 | 86 | 171 | Clean |
| 215 | c09b80c | all | 947,271 | 80 | 133 | Clean |

No run broke a safety rule.

### Runs of the first release

Thirteen runs were made at commit 8896e18, and **two failed**. Neither broke a safety rule:

| Seed | Options | What happened |
| --- | --- | --- |
| 200 | `--seconds 200 --rate 1000 --faults full_disks` | A transactional consumer gave up after a broker was frozen for 6 s |
| 222 | `--seconds 160 --rate 500 --cells 2 --faults restores` | A HikariCP pool whose first connection broke never connected again |

Both are fixed in f5aa49d, where the two seeds were clean, and so was seed 226 (`--seconds 200 --rate 3000 --cells 2`): 4,102,890 transfers,
271 faults and 457 tightenings on one machine. Both bugs need a rare timing, so those passes say little about the fixes themselves.

The other eleven at 8896e18 had no violation. The machines were VMs of 2 cores, judged with 100 ms of clock skew. Their clocks were set before each run
and drifted apart by at most 19 ms in it.

| Seed | Where | Options | Transfers | Faults | Tightenings |
| --- | --- | --- | --- | --- | --- |
| 220 | One machine | `--seconds 280 --rate 3000 --cells 2` | 3,577,168 | 121 | 259 |
| 231 | 17 machines | `--seconds 250 --rate 3000 --cells 2` | 3,140,180 | 108 | 207 |
| 233 | 17 machines | `--seconds 240 --rate 3000 --roots 5` | 3,130,981 | 106 | 226 |
| 230 | 13 machines, 8 power cuts, 5 partitions | `--seconds 170 --recovery 55 --faults processes` | 1,596,075 | 96 | 157 |
| 234 | The same | The same | 1,636,296 | 98 | 145 |
| 232 | 13 machines | `--seconds 260 --recovery 10 --rate 3000 --faults outages` | 3,855,386 | 17 | 346 |
| 235 | 17 machines, from 0.1.0 | `--seconds 220 --rate 3000 --cells 2` | 2,738,658 | 117 | 181 |
| 225 | One machine, from 0.1.0 | `--seconds 200` | 1,746,221 | 90 | 135 |
| 207 | One machine, from 0.1.0 | `--seconds 200 --rate 1000 --faults processes` | 930,946 | 101 | 188 |
| 223 | One machine | `--seconds 85 --recovery 15 --rate 500 --roots 5 --faults overload` | 659,559 | 6 | 106 |
| 224 | One machine | `--seconds 90 --rate 500 --roots 5 --faults clocks` | 248,416 | 58 | 95 |
| All | | | 23,259,886 | 918 | 2,045 |

A fault counts once for each process that it hits. Of 16 runs shortly before, 5 failed, three of them for bugs and two for stalls
on an overloaded machine whose cause is not proven. Database flows still come within a second of the bound on stalls.
No run had a forbidden delivery, a broken fence, a weaker label or a missing audit record. The check catches a
planted dropped label, early acknowledgement and skipped `fsync`.

Seed 232 measured single failures, at 750 calls a second:

| Failure | Measured | Goal |
| --- | --- | --- |
| One control node killed, 8 times | Nothing refused. The p99 of that second was at worst 21.6 ms against 11.4. | Twice the usual |
| An enforcer killed or frozen, 3 times | Acknowledged within 4.7 s | 6 s |
| All control nodes killed, twice | First allowed call 1.4 and 1.6 s after all listen, and 2.8 and 3.8 s after their start | 2 s: met only if counted from listening |

In seed 223's two surges, 6.3 and 7.9 times as many forbidden sends were offered as were audited. Every sampled refusal came within 0.1 s, and no lease was lost.

### What the failures were

| Seed | Cause | Then |
| --- | --- | --- |
| 200, 222 | HikariCP asks its first connection for its isolation. If that connection has broken, it only logs a warning, which the check hid, and sets level -1 on every later one. | d5ba1b5 covered a break during that question. Seed 222 found a break just before it. A proxy that cut the first connection at each packet in turn reproduced that at one packet of 11. After b2cac5c no cut does. |
| 205 | A new class archive made a node's command line name a file in its own folder | 94c37d6, 15 minutes later |
| 206 | A coordinator that was frozen for 6 s answered a repeated commit with `InvalidTxnStateException`, which is fatal to Kafka's producer | 8ad3dfa. Its author found a second bug with it, which could double a transaction's output. |
| 200 at 8896e18 | The same freeze, answered with `ProducerFencedException` although there was no other producer | f5aa49d. The repeat was clean, but its log shows no such answer, so it did not exercise the fix. |
| 207, 200 at fde8286 | JVMs took up to 17 s to listen, so a rolling restart stopped a root before the last was admitted. That forces a cold start, during which no guard can take over a crashed database. | One needless wait of up to 3 s was removed. Starved cores are the likely cause, but that is not proven. Seed 207 was clean on its own cores at 8896e18, which does not make the first run pass. |

### The stalls that come close to the bound

Seed 134's 19.3 s was three waits in a row. A root thawed while the other two had restarted, and spent 9 s in rollback checks of 3 s each
before it joined their cold start, so leases came back 6.3 s after all were listening. 6e07872 removed that. The rest was the 4 s that each new run of a
database waits, and statements that waited 8 to 11 s for the control plane while they held their pool's connections.

The margin is still thin. Seeds 235 and 225, both upgrades, came to 17.2 and 19.4 s on database flows, in pieces of at most 7.5 s.
The judge also counts against a flow the time of a process that is stopped again before it ever listened. That errs on the strict side, and was left.

### Planted bugs, a third time

| Bug | Result |
| --- | --- |
| A batch takes its last record's label | Seed 209, a short run at 8795d57: 18,071 weaker labels, 962 forbidden deliveries |
| A grantor is clear as soon as it has a version | Seed 210, the same: 25 late deliveries |
| The audit's `sync` does nothing | Seed 236, 13 machines at 8896e18, one power cut of all wardens: 31,288 records missing |

## After the agent

A further model that wrote none of the product compared the manual with the check, once the agent had made the product answer for code that wraps nothing.
It read the product's source only to plant bugs and to explain failed runs. No limit or fault series changed.

| Newly promised | What the check does |
| --- | --- |
| Zones follow stock pools; futures and caches keep labels | One request makes a value and the next sends it on. The judge knows its exact categories, so too low a label is a leak and too high a one is a needless block. |
| Stock loggers, standard streams and files are exits | The relay spills payloads into them, and another process watches its output as it does the sinks' files |
| Stores turn away stock clients | Two more strangers, with a service's own certificate |
| The upgrade has an order and three operator's steps | The check follows them. Its clients no longer link against the old jars, so old processes run the old build's own clients. |

Two things are narrower. An upgrade no longer swaps disks, since a database restored from before the migration needs it again. And the five new flows
are excused in an upgrade until their service has moved, as the old clients lack them.

The first trial (seed 300, no faults) spilled on one call in ten, which gave 18 lines of the stock file in 25 s and a gap of 10.5 s. That is too thin for the rule
that each flow moves in the last 10 s. It became 25 spills a second at any rate, before any run with faults.

### Runs before the last

Every machine was a VM of 8 AMD EPYC cores. A name in brackets is the kind of faults, where it is not `all`.

| Seed | Code | Machines, rate | Transfers | Faults | Tightenings | Verdict, and worst stall |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 36364d7 | 1, 200 | 93,374 | 14 | 87 | **Failed**: a port was taken |
| 301 | 36364d7 | 1, 2,000 | 1,444,930 | 83 | 83 | **Failed**: a port was taken |
| 303 | 36364d7 | 1, 1,000 | | | | **Never started**: a port was taken |
| 7 | 36364d7 | 1, 2,000 | 1,085,728 | 56 | 45 | Clean, 19.9 s |
| 7 | d6bc6f4 | 1, 2,000 | 1,216,392 | 56 | 47 | **Failed**: 25.6 s |
| 302 (upgrade) | to 36364d7 | 1, 2,000 | 1,185,401 | 106 | 62 | **Failed**: 27.8 s |
| 310 (power cuts) | 36364d7 | 13, 2,000 | 1,804,356 | 94 | 174 | Clean, 9.2 s |
| 1 | 8db07b4, fixed ports | 1, 200 | 90,267 | 14 | 76 | Clean, 9.9 s |
| 301 | The same | 1, 2,000 | 1,438,630 | 84 | 73 | Clean, 16.9 s |
| 303 | The same | 1, 1,000 | 768,629 | 77 | 97 | Clean, 19.2 s |
| 304 (restores) | The same | 1, 500 | 289,734 | 74 | 56 | Clean, 9.6 s |
| 302 (upgrade) | to 8db07b4 | 13, 2,000 | 1,811,144 | 106 | 176 | Clean, 6.9 s |
| 311 (overload) | 1fe5ccb | 1, 500 | 565,759 | 6 | 64 | **Failed**: too slow a storm |
| 311 (overload) | 1fe5ccb | 13, 500 | 623,310 | 6 | 158 | **Failed**: too slow a storm |
| 311 (overload, cut short and profiled) | 1fe5ccb | 1, 500 | 332,648 | 3 | 49 | **Failed**: too slow a storm |
| 311 (overload) | d6bc6f4 | 1, 500 | 643,075 | 6 | 83 | Clean, 2.7 s |
| 312 (full disks) | 1fe5ccb | 1, 1,000 | 743,217 | 110 | 77 | Clean, 15.3 s |
| 313 (clocks) | 1fe5ccb | 1, 500 | 234,236 | 69 | 90 | Clean, 9.1 s |
| 314 | 1fe5ccb | 1, 500 | 445,842 | 84 | 148 | Clean, 8.7 s |
| 315 (upgrade) | to 1fe5ccb | 1, 500 | | | | **Failed**: a port was taken |
| 316 | 1fe5ccb | 1, 500 | 427,969 | 82 | 131 | **Failed**: 31.7 s |
| 316 | d6bc6f4 | 1, 500 | 481,362 | 82 | 157 | Clean, 16.9 s |
| 316 | e8d2a15 | 13, 500 | 494,299 | 82 | 227 | Clean, 5.6 s |
| 315 (upgrade) | to e8d2a15, fixed ports | 1, 500 | 275,250 | 106 | 51 | **Failed**: 25.2 s |
| 320 (outages) | e8d2a15 | 13, 3,000 | 3,997,659 | 15 | 363 | Clean, 4.4 s |
| 321 | e8d2a15 | 1, 500 | 356,829 | 78 | 71 | Clean, 16.2 s |
| 322 | e8d2a15 | 1, 500 | 390,598 | 90 | 117 | **Failed**: 21.2 s |
| 1 | 9d6bf49 | 1, 200 | 90,763 | 14 | 61 | Clean, 9.9 s |
| 340 (power cuts) | 9d6bf49 | 13, 2,000 | 1,426,554 | 82 | 163 | **Failed**: launched late |
| 341 (upgrade) | to 9d6bf49 | 13, 2,000 | 1,517,212 | 91 | 161 | **Failed**: launched late |
| 342 | 9d6bf49 | 1, 500 | 404,213 | 77 | 127 | Clean, 12.3 s |
| 343 (overload) | 9d6bf49 | 1, 500 | 596,919 | 6 | 87 | Clean, with a ratio of only 3.02 |
| 344 (full disks) | 9d6bf49 | 1, 500 | 439,526 | 110 | 126 | Clean, 15.1 s |
| 345 (restores) | 9d6bf49 | 1, 500 | 328,708 | 74 | 71 | Clean, 11.9 s |
| 346 (clocks) | 9d6bf49 | 1, 500 | 259,342 | 54 | 92 | Clean, 7.8 s |

None of these broke a safety rule.

### The last runs with the agent

Nine runs were made at commit dbebb76, and **one failed** the 20 s bound on stalls. None had a forbidden delivery, a broken fence, a weaker label or a
missing audit record. Each machine was a VM of 8 AMD EPYC cores. Runs on 13 were judged with 100 ms of clock skew. Their clocks were set beforehand, and
were within 20 ms of the admin's afterwards.

| Seed | Where | Options | Transfers | Faults | Tightenings | Worst stall |
| --- | --- | --- | --- | --- | --- | --- |
| 350 | 13 machines, 8 power cuts, 5 partitions | `--seconds 170 --recovery 55 --faults processes` | 1,678,068 | 100 | 191 | 9.3 s |
| 351 | 13 machines, upgraded from d6bc6f4 | `--seconds 200 --faults processes` | 1,648,926 | 108 | 160 | 6.3 s |
| 353 | 13 machines | `--seconds 200 --rate 500 --cells 2` | 409,394 | 93 | 150 | 11.8 s |
| 353 | One machine | The same | 259,747 | 90 | 86 | **42.7 s: failed** |
| 352 | One machine | `--seconds 200 --rate 500 --roots 5` | 447,953 | 82 | 116 | 15.1 s |
| 354 | One machine | `--seconds 200 --rate 500 --faults full_disks` | 429,187 | 109 | 119 | 10.8 s |
| 355 | One machine | `--seconds 160 --rate 500 --cells 2 --faults restores` | 318,812 | 74 | 64 | 10.7 s |
| 356 | One machine | `--seconds 90 --rate 500 --roots 5 --faults clocks` | 217,383 | 61 | 58 | 15.2 s |
| 311 | One machine | `--seconds 85 --recovery 15 --rate 500 --roots 5 --faults overload` | 630,380 | 6 | 69 | 3.7 s |
| All | | | 6,039,850 | 723 | 1,013 | |

A fault counts once for each process that it hits. A stall counts only while all that the flow needs is up.

In the failed run, SQL stood still through a series of database failures and restores. The cores were full, so a restarted service took a median of 12 s to listen,
against 4 s on a machine of its own. Four runs on one machine shortly before failed the same bound. The [agent](../docs/agent.md) makes this more likely, since it adds
about 1.2 s of CPU to a service's start.

Seed 320 (`--seconds 260 --recovery 10 --rate 3000 --faults outages`) measured single failures on 13 machines at the earlier commit e8d2a15, at 750 calls a second:

| Failure | Measured | Goal |
| --- | --- | --- |
| One control node killed, 8 times | Nothing refused. The p99 of that second was at worst 21.9 ms against 14.4. | Twice the usual |
| An enforcer killed or frozen, 4 times | Acknowledged within 4.7 s | 6 s |
| All control nodes killed, once | First allowed call 0.9 s after all listen, and 3.1 s after their start | 2 s: met only if counted from listening |

In seed 311's two surges, 12.9 and 7.1 times as many forbidden sends were offered as were audited. Of 15,395 sampled refusals, 5 took over 0.1 s, and no lease was lost.

### What the failures were

**Ports.** These machines give outgoing connections the ports from 16,384, and a local cluster chose its own from 10,000 to 32,000. So a connection could take
the port of a process that was down. 5083c07 asks the kernel for its range. An upgrade still has the old build choose, which is why `--first-port` exists.

**Launched late.** Copying the jars for seeds 340 and 341 took until over 20 s after their `--start`, so every flow stood still from second 0.

**Stalls on one machine.** In the three runs whose logs were read (302, 315, 316), a rolling restart or a kill took a root before the last one was admitted.
That forces a cold start, during which no guard can take over a database that has crashed or failed over. The judge sees one control node down, and excuses nothing.
The first guess was that the migration or the new refusal of rows in doubt held SQL up, but the refusals in those spans were for want of a lease or of the control plane.
The mechanism is the old one of seeds 200 and 207. What is new is that a service starts more slowly, on cores that are already full:

| | d6bc6f4 | With the agent |
| --- | --- | --- |
| CPU from launch to binding its port, idle machine, twice each | 2.6 s | 3.7 and 3.8 s |
| Median time to listen in seed 7 | 6.0 s | 9.1 s |
| CPU of the whole machine at the default rate, no faults, with the check's added flows | 6.9 cores | 7.3 cores |

Seeds 302 and 316 were clean on 13 machines, with stalls under 7 s. That points at the cores, and does not make the first runs pass.

Seed 353 failed at dbebb76 too, with 42.7 s. In its longest stall the database failed over and was restored twice, the roots made two cold starts, and the
reading service was stopped four times and took up to 19 s to listen. On the same machine d6bc6f4 failed it too, with 20.1 s and a median start of 6.6 s against 11.9 (343,961 transfers).

**The storm.** The overload run fails unless the service offers three times what is audited. On one machine and one seed, d6bc6f4 offered about 280,000 forbidden sends a second, and
1fe5ccb 41,000 and 95,000. A profile showed young collections of 120 to 500 ms. The agent gave each denial's exception and futures an entry in a map with weak keys.
Nothing leaked and no lease was lost, but the slowest outcome took 5.3 s of the 6 allowed. 6689e5e spares those entries, and the same seed then offered 240,000 and 280,000 and passed.

### Planted bugs, a fourth time

Seed 305, a short run at 8db07b4, had all three at once.

| Bug | Result |
| --- | --- |
| A cache's entry has no label | 412 weaker labels |
| Completing a future gives it no label | 602 weaker labels |
| Standard output prints what was denied | 124 lines with a category that no version allows there |

The judge counted 476 forbidden or late deliveries in all. The earlier three bugs were not planted again.

## After the journal and the keepers

A model that wrote none of the product listed what the manual newly promised, and compared that with the check. It read the product's source to plant
bugs, to start the earlier build and to explain failed runs. No limit or fault series changed. The load grew by five flows, three consumers and six small pools.

| Newly promised, or unseen so far | What the check does |
| --- | --- |
| Acknowledged records survive a power cut of all brokers and the loss of one disk | That fault, on machines. A record that every consumer already had could vanish unseen, so an offset that is acknowledged twice now fails the run. |
| A primary that is cut off is not read | Partitions between the copies alone, both ways and one way, while the clients reach all three |
| Batches, column sources and standbys keep labels | A table that is written 16 or 200 rows at a time, and read by key on the primary and on each standby |
| A row that a secret hid blocks permitted rows | Public rows are inserted in pairs. A count of one can only come from the secret, so it needs no record of the order of writes. |
| Dead letters; compacted topics | A handler that reads more and then throws; tombstones, and writes that the topic's label does not cover |
| gRPC on one event loop | Two of the four services use it |
| Certificates are replaced in place | Every process's, every 20 s |
| Two servers become three copies | The upgrade's last step |

Routing among instances stays unseen, since each service has one.

The upgrade used to run the check's own jar on the earlier build's, which cannot start keepers. Now only the class that makes the stores does.
The price is that the admin and the certificates are the later build's from the start.

### Bugs found in the product

| Seed | Seen | Cause | Mended in |
| --- | --- | --- | --- |
| 401 | A root was not admitted for 6 s, a second lost its disk, and the roots rightly suspended | Its predecessor was killed during admission. A busy leader never gave up on it, and was still sending it a snapshot 21 s later. | bbba8838 |
| 410 | `sql close` refused upgraded services for 25 s | The connections that look for the primary among three addresses lacked the guard's mark | 6b6c5d41 |
| 415 | A broker failed a handshake with itself, in the second of a renewal | Inferred from the code: a new key could be loaded with the old certificate | 8a8433e7 |
| 415 | That ended a transactional consumer, and 1,090 orders had no digest | Any fatal error that the adapter did not know counted as a rival | f81ccc41 |

The first guess about seed 401 was that the check had spaced its disk losses too closely. The leader's log showed otherwise. The last three need a rare
timing, so a clean repeat of a seed says little about their fixes.

### Runs before the last

One machine is a VM of 8 AMD EPYC cores. The 14 machines have 2 to 4 each. A name in brackets is the kind of faults, where it is not `all`.
Runs of the check's own unfinished changes are named by the commit that has the same product.

| Seed | Code | Machines, rate | Transfers | Faults | Tightenings | Verdict, and worst stall |
| --- | --- | --- | --- | --- | --- | --- |
| 400 | fa2686c | 1, 500 | 371,787 | 100 | 114 | Clean |
| 401 | fa2686c | 1, 500 | | | | **Failed**: the roots suspended |
| 402 (power cuts) | fa2686c | 14, 2,000 | 1,369,014 | 91 | 194 | Clean, 13.0 s |
| 403 (none) | 7d3130d | 1, 200 | 70,551 | 0 | 47 | Clean |
| 404 (upgrade) | to 7d3130d | 1, 200 | 184,734 | 108 | 122 | Clean, 11.3 s |
| 1 | 7d3130d | 1, 200 | 98,935 | 18 | 80 | Clean, 7.1 s |
| 407 | 7d3130d | 1, 500 | 424,258 | 92 | 100 | **Failed**: 22.1 s |
| 408 (full disks) | 7d3130d | 1, 500 | 422,101 | 114 | 115 | Clean, 7.3 s |
| 409 (overload) | 7d3130d | 1, 500 | 684,642 | 6 | 93 | **Failed**: the check's own mistake |
| 410 (upgrade) | to b8ecd4e3 | 14, 2,000 | 1,738,928 | 106 | 158 | Clean, 14.2 s |
| 412 (restores) | b8ecd4e3 | 1, 500 | 317,302 | 73 | 53 | **Failed**: 34.5 s |
| 409 (overload) | a22677c1 | 1, 500 | 691,510 | 6 | 92 | Clean, 2.6 s |
| 413 | a22677c1 | 1, 500 | 355,886 | 90 | 82 | Clean, 15.5 s |
| 414 | a22677c1 | 1, 500 | 183,954 | 92 | 64 | **Failed**: 60.6 s |
| 415 (power cuts, partitions) | a22677c1 | 14, 2,000 | 1,743,351 | 98 | 186 | **Failed**: a consumer gave up |
| 416 (clocks) | a22677c1 | 1, 500 | 225,883 | 59 | 69 | Clean, 10.9 s |
| 417 (processes) | a22677c1 | 1, 500 | 447,568 | 92 | 95 | Clean, 13.9 s |
| 418 | a22677c1 | 14, 2,000 | 2,034,422 | 112 | 161 | Clean, 10.1 s |
| 401 | 423181fd | 1, 500 | 405,565 | 91 | 110 | Clean, 19.3 s |
| 419 | 423181fd | 1, 500 | 323,575 | 95 | 99 | Clean, 17.2 s |

None that was judged broke a safety rule.

**Seed 409.** The new reader asks every copy as a standby, and recorded the driver's refusal of the primary as a failure. The overload run allows none.
The reader now leaves out that one error, and the seed was run again.

**Stalls on one machine.** The cores were full. In seed 407, 16 s were a start of the query engine that never listened, which the judge does not excuse.
In seed 412 a service took 19 s to open its gRPC port and about 18 s more for HTTP, and a broker took 38 s to start. In seed 414 services took 13 to 37 s,
and that VM had lost a sixth of its busy time to its host, so it was not used again. The added load makes all this more likely. None of it makes those runs pass.

### Planted bugs, a fifth time

| Bug | Result |
| --- | --- |
| The brokers' journal does not sync | Seed 405, 14 machines, one power cut of all brokers and an empty disk: 60,155 offsets given out twice, and 12,653 deliveries that never came |
| The audit's `sync` does nothing | The same run, one power cut of all wardens: 60,635 records missing |
| A batch takes its last record's label | Seed 406, a short run with the next bug too: 16,784 weaker labels, 849 forbidden deliveries |
| A grantor is clear as soon as it has a version | Seed 411, a short run: 53 late deliveries |
| The policy lists the secret as an opt-out, so hidden rows are left out | Seed 430, 35 s with no faults: 13 forbidden deliveries |

### The last runs

All are at ad11d7b9.

| Seed | Where | Options | Transfers | Faults | Tightenings | Worst stall |
| --- | --- | --- | --- | --- | --- | --- |
| 415 | 14 machines, 4 power cuts, 5 partitions | `--seconds 170 --recovery 55 --faults processes` | 1,747,288 | 98 | 176 | 12.3 s |
| 431 | 14 machines, 6 power cuts, 4 partitions | `--seconds 170 --recovery 55 --faults processes` | 1,155,589 | 98 | 200 | **55.9 s: failed** |
| 410 | 14 machines, upgraded from d6bc6f4 | `--seconds 200 --faults processes` | 1,763,489 | 106 | 152 | 8.8 s |
| 433 | 14 machines | `--seconds 200` | 1,892,433 | 92 | 176 | 7.5 s |
| 432 | 14 machines | `--seconds 260 --recovery 10 --rate 3000 --faults outages` | 4,124,326 | 17 | 338 | 3.4 s |
| 401 | One machine | `--seconds 200 --rate 500` | 436,662 | 90 | 121 | 13.1 s |
| 424 | One machine | `--seconds 200 --rate 500` | 431,806 | 95 | 96 | 7.7 s |
| 421 | One machine | `--seconds 200 --rate 500 --roots 5` | 357,083 | 93 | 104 | 17.0 s |
| 422 | One machine | `--seconds 200 --rate 500 --cells 2` | 388,150 | 99 | 97 | 19.4 s |
| 429 | One machine | `--seconds 200 --rate 500 --faults processes` | 387,701 | 96 | 63 | 15.6 s |
| 428 | One machine, upgraded from d6bc6f4 | `--seconds 200 --rate 500 --faults processes` | 393,271 | 109 | 94 | 14.2 s |
| 425 | One machine | `--seconds 200 --rate 500 --faults full_disks` | 366,150 | 112 | 59 | 6.2 s |
| 426 | One machine | `--seconds 160 --rate 500 --cells 2 --faults restores` | 329,460 | 73 | 65 | 7.0 s |
| 427 | One machine | `--seconds 90 --rate 500 --roots 5 --faults clocks` | 264,186 | 60 | 98 | 6.9 s |
| 423 | One machine | `--seconds 85 --recovery 15 --rate 500 --roots 5 --faults overload` | 688,952 | 6 | 84 | 4.1 s |
| 1 | One machine | `--seconds 45 --recovery 45 --settle 10 --rate 200 --roots 5` | 107,600 | 18 | 71 | 5.3 s |
| All | | | 14,834,146 | 1,262 | 1,994 | |

**Seed 431.** The four services' machines lost power 7 s after a renewal had returned. Each came back with the new key, the old certificate, and the new
certificate still under its draft's name. `PemFiles` did not sync the folder after a rename, and writing the second draft had saved only the first rename.
No service started again, so flows stood still to the end. 0615ed11 syncs the folder. There the same seed and cuts were clean: 1,634,514 transfers, 98 faults,
135 tightenings and a worst stall of 9.7 s. A cut between the two renames would still leave a key and a certificate that do not fit.

**Seed 432** ran twice. The first time, a time limit in the script that launched it ended the control nodes while the history was being read back, so it was never judged.

## Summary of the runs up to 5b97ed11

No run had a forbidden delivery, a broken fence, a weaker label, a lost record or a missing audit record. **One of the 16 failed:** a power cut
undid half of a certificate's renewal, and no service started again. The renewal now syncs its folder, and a repeat of that run, not counted here, was clean.

| Where | Runs | Transfers | Faults | Tightenings |
| --- | --- | --- | --- | --- |
| [14 VMs](../docs/promise-check.md#on-several-machines) of 2 to 4 cores, at `--rate` 2000 or 3000 | 5 | 10,683,125 | 411 | 1,042 |
| One VM of 8 cores, at `--rate` 500 or less | 11 | 4,151,021 | 851 | 952 |
| All | 16 | 14,834,146 | 1,262 | 1,994 |

The runs cover every kind of `--faults`, and two [upgrades](../docs/promise-check.md#across-an-upgrade) from the last release. Two of them add 9 partitions and 10 power cuts. Four of those cuts
hit all brokers at once, and each time one came back with an empty disk. A fault counts once for each process that it hits. The processors are AMD EPYC,
and runs on several machines were judged with 100 ms of clock skew.

Stalls on one machine come close to their bound of 20 s: the worst was 19.4 s, and three runs shortly before these exceeded it while the cores were full.

`--seconds 260 --recovery 10 --rate 3000 --faults outages` measured single failures on the 14 machines, at 750 calls a second:

| Failure | Measured | Goal |
| --- | --- | --- |
| One control node killed, 7 times | Nothing refused. The p99 of that second was at worst 1.5 times the usual: 27.5 ms against 18.4. | Twice the usual |
| An enforcer killed or frozen, 4 times | Acknowledged within 4.4 s | 6 s |
| All control nodes killed, twice | First allowed call 1.1 and 1.9 s after all listen, and 2.2 and 4.2 s after their start | 2 s: met only if counted from listening |

Those runs predate most of the fixes in 5b97ed11. Two at 5b97ed11, on 32 cores shared with other work, had no violation:

| Options | Transfers | Faults | Tightenings |
| --- | --- | --- | --- |
| `--seed 31 --seconds 130 --faults crashes` | 484,727 | 54 | 27 |
| `--seed 353 --seconds 300 --rate 500` | 489,817 | 142 | 131 |

In the two surges of `--faults overload`, 9.8 and 7.2 times as many forbidden sends were offered as were audited. Of 13,239 sampled refusals, one took over 0.1 s, and no lease was lost.

[The section above](#the-last-runs) has each run's seed and options, and the planted bugs that the check catches.
