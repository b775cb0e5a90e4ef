# Slow fences

**Problem.** With 2,000 enforcers, 1,000 withdrawals a second had a p99 of 5.9 s. On [the whole fleet](second-fleet.md) a tightening took 480 ms at the median and 6.5 s at worst. With the roots' leader in a lost zone, an acknowledgement took [7 to 8 s](check-of-panels.md).

## The benchmark measured a storm of blocks

A profile of the enforcers' processes showed the audit's thread ahead of the leases'. `ConsentBenchmark`'s policy lacked the tables to which its enforcers send, so their 16,000 allowed flows a second were blocks, each stored on two disks.
That is mended, and `--blocks` asks for such load. **It changes the benchmark, and is no gain of the product.**

| Share of CPU with that storm, 500 enforcers, one profile | |
| --- | --- |
| Enforcers: the audit; leases; compilers; collectors | 35; 28; 8; 16% |
| Of the leases' thread: applying the keys; the rest, mostly gRPC and TLS | 33; 67% |
| A warden: storing and packing the audit; its leases' thread | 63; 3% |

An edition of 250 keys so costs an enforcer about 0.55 ms, or 4.4 cores for 2,000 at four editions a second. Ten new JVMs also compile for their first minute: in a later profile that was 37% of their CPU.

## Causes and cures

They were found by reading, since the fleet's logs are gone. Each has a test that fails without it. Only their sum was timed, and the first has since also been removed at the guards.

| Cause | Cure |
| --- | --- |
| After each tightening every guard asks the registry whether a key is outdated. Those 1,800 calls were not shared, and filled the roots' 256 places. Wardens' filings, which the fence waits for, needed one of the same places. | Gets of one key share the next read, and filings need no place |
| Ratis commits nothing that the leader has not stored itself. [A stalled disk](bugs/leader-disk-stall.md) there stopped commits for up to 8 s. | A leader that stores an entry 1 s later than a majority of the others asks one of them to take over, which needs no write of its own |
| A warden filed at once only if its enforcers had the *newest* edition, which is rare while editions follow each other. Otherwise it filed whatever it had, 100 ms after the last answer. | It files when an edition's reports are complete, even beside a filing under way. Incomplete ones wait 250 ms. |
| A root audited a batch of choices at one warden and then at the next, and gave a silent one 3 s | Two at once, and one more for each 100 ms, also in other cells |
| A commit on its way to a lost root waited for its deadline | The client probes that root, as it did for choices |
| One answer acknowledged one edition, so a client whose round trips took longer than an edition never caught up after a stall | The answer names the newest fenced edition |

The last is the likely cause of changes-wait-in-overload, where some withdrawals waited for minutes while later ones passed. That run was not repeated, so it is not proved.
Nor is it known whether the fleet's leader had a stalled disk.

## Figures

The slowest of 1,000 withdrawals a second, while the zone of the roots' leader freezes with its warden and a third of 20 enforcers (`ConsentBenchmark --enforcers 20 --cells 0 --imported 1000 --seconds 6 --freeze-zone`). The cores were shared, and the load fell from row to row, so the last row is flattered.

| Code | Three runs, s | The machine's load |
| --- | --- | --- |
| Before, in turn with the next | 6.0, 8.4, 6.3 | 122 to 177 |
| With the cures above | 4.6, 6.9, 6.6 | 152 to 170 |
| And a signer reports as soon as a signature ends, not with its next tick | 6.4, 7.3, 4.3 | 70 to 95 |
| And a root answers a probe within 0.5 s (rounds of 5 s, traced) | 4.8, 4.6, 4.3 | 43 to 49 |

I took the signers' ticks for the rest of the delay, and the third row says otherwise. A root watches a fence for 1 s, and the other roots held its probes for 1 s as well. When it lost that race it had heard from no majority, and sent the client on, perhaps to the frozen root for 2.5 s. That is read from the code, and neither of the last two changes has a test.
In the traces, the election takes 0.8 to 1.7 s and grants end at 4 s. An enforcer that misses one renewal asks for a slice, up to 2.8 s after the loss, and that holds its signers back for 3 s. Asking a quarter of a second later, after the other warden, should spare that, and was not built.

### With 2,000 enforcers the goal is missed

Each row is one run of `ConsentBenchmark --enforcers 2000` on eight cores of a machine whose other cores were overloaded. They kept those cores full, with 4 to 6 for the enforcers.

| Code | Earlier choices | Blocks a second | Each round's median, s | Its p99 | Lapsed leases | The machine's load |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 18 million | 16,000 | 44, 4.3, 3.2 | 53, 5.5, 4.7 | 1, 0, 0 | 87 to 117 |
| Before | 600,000 | 0 | 29, 16 | 39, 23 | 1,279, 489 | 178 to 211 |
| After | 600,000 | 0 | 25, 19, 21 | 33, 26, 28 | 1,149, 991, 1,846 | 110 to 124 |

So no gain is shown there, and a loss is not ruled out. Why the runs without the storm were worse was not found. Two guesses: sparse leaves are packed again for each key, and the storm slowed the roots' audit, and so made editions rarer.
The next section has what was found later.

## Why 2,000 enforcers collapsed on eight cores

The benchmark puts 200 enforcers in each of ten new JVMs, and 50 on each lease thread. Each applies every key, which makes two million keys a second. All runs below had eight cores to themselves, on a virtual machine whose others had a load of 150 to 600. Once 15% of its time was stolen. So runs that are minutes apart compare badly.

| Share of an enforcers' process, second round | Applying keys | Collector | Compilers |
| --- | --- | --- | --- |
| Before, 18 million earlier choices | 16% | 39% | 11% |
| With the first two cures below, 600,000 | 30% | 19% | 26% |
| With all, 600,000 | 27% | 16% | 34% |

The work was more than the cores had. A lease thread then falls over 4 s behind, and its enforcers' slices run out although their reserves have not. Fetches hardly appear in the profiles.

| Cause | Cure | Its gain alone |
| --- | --- | --- |
| A scattered key copied a branch of 256 references, which the collector then traced and moved | Branches of 16. A lookup takes as many steps as before | An edition of 250 among 18 million: from 173 to 76 KB, and from 180–215 to 158–180 µs |
| Editions kept their pace of 250 ms however far behind the enforcers were | `EditionPace`: the next waits until the last but one is fenced, for 1 s at most. A client spreads its requests over that second | Not timed alone |
| With 600,000 choices a leaf is a list, and was unpacked and packed for each key. That is why the smaller set was the slower | One key is inserted into a copy | From 155 to 88 KB, and from 306–330 to 195–241 µs |
| An enforcer whose grants were 0.8 s late dialled a third warden: a handshake, and a third copy of each edition | It does not while a warden whose last grant was good still sends anything | New sockets of one process after the first round: 177 with the cures above it, and 38 with all, in one run each |

The microseconds are a thread's CPU, in four rounds of one run with 40 copies of the choices, on crowded cores.

| `ConsentBenchmark`, one run each | Code | Each round's median, s | Its p99 | Lapsed leases |
| --- | --- | --- | --- | --- |
| 2,000 enforcers, 600,000 choices, with no optimizing compiler (`-XX:TieredStopAtLevel=1`), one after the other | After | 2.0, 1.6, 1.8 | 3.1, 2.7, 3.6 | 0, 0, 0 |
| | Before | 15.8, 12.5, 15.4 | 21, 18, 21 | 889, 478, 1,230 |
| 700 enforcers, 600,000, one after the other | Before | 1.29, 0.65, 0.48 | 2.2, 1.16, 0.84 | 0, 0, 0 |
| | After | 1.28, 0.55, 0.41 | 2.5, 0.98, 0.67 | 0, 0, 0 |
| 2,000 and 600,000, at a load of 300 | The first two cures | 29, 20, 19 | 35, 25, 25 | 1,259, 653, 767 |
| The same, at 500 to 600 | After | 25, 17, 14 | 31, 24, 19 | 957, 818, 438 |
| 2,000 and 18 million; the enforcers started in 96 s | Before | 7.8, 3.6, 3.2 | 10.6, 5.0, 7.4 | 54, 0, 45 |
| The same, but they took 188 s | After | 14.6, 4.8, 5.4 | 20, 6.4, 12.5 | 501, 0, 199 |
| The same, 147 s, while the load fell from 210 to 150 | After | 2.6, 1.6, 0.68 | 5.4, 2.4, 1.5 | 0, 0, 0 |

**So the gain is clear only where the compilers are out of the way, and the goal of 1 s is missed.** With default JVMs, one run with 2,000 was better than before and one worse. Their slower start is not explained; with 600,000 choices it took 38 s against 49, and 46 against 43. Ten JVMs that compile at once take up to a third of the enforcers' CPU for minutes, and meanwhile run slow code.
What is left of a key is about 0.7 µs, mostly cache misses, and at least as much again in the collector. For 2,000 enforcers that is three cores or more, whatever the pace. For one enforcer on its own machine it is under 2 ms a second.
82dfd128 was not run. Its code for applying keys, pacing editions and choosing wardens is the same as the code before these cures, apart from a shortcut for empty sets. The benchmark's smaller set of choices explains the worse figures.

**A possible cost.** With 20 enforcers the warm medians were 348 and 357 ms, against 275 and 281 before, in one run each. The client's wider gaps between requests may be the cause. With the leader's zone frozen, those runs' slowest withdrawals took 4.7 s, and 12.6 s before, which was not traced.
On crowded cores, the slowest took 4.8 s with `--freeze-machine`, and leases lasted 80 s with `--outage`.

Not kept: finding all leaves in a loop of their own, so that their cache misses overlap (152–169 µs against 155–206, which is noise). Not built: sharing one copy of the choices among a process's enforcers, which would help only this benchmark. Nor a pace of over 1 s: it saves no key, and one lost enforcer would keep withdrawals from all others for that long.

## What failed

**Merging the editions that a slow holder has missed.** Commit 208ba5fa has it: a holder with two unreported updates got no third, and all of them as one when it reported.
With 300 enforcers, run beside the code before it on the same crowded cores, the warm rounds had medians of 430 and 478 ms against 440 and 474, and p99s of 727 and 1,113 against 771 and 865.
With 2,000 and 18 million choices on eight cores, at a machine's load of 190, it had medians of 15 s and 317 lapsed leases. Whether that was the load is not known.
An enforcer with a thread of its own applies 3 s of editions in under 10 ms, while merging costs the slowest holder one more round trip, and fences wait for just that one. So it is gone.

## What stands in the way

A fence needs every enforcer, and an enforcer's thread stops with its JVM. On a tenth of the fleet, collectors' pauses had a p99 of 100 to 235 ms, and their thread ran for 2.7% of the time. So about 50 of 1,800 instances are in a pause at any moment, and each fence waits for the longest.
It also waits for the forbidden transfers in flight, and writes there had a p99 of 2 s, as did withdrawals. An enforcer now logs each edition that it held up for 500 ms.
So 250 ms for a tightening probably needs shorter pauses in the services. Taking reports off the roots' log would save one commit more, and was not built.
