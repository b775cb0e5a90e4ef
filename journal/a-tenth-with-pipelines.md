# A tenth of the fleet, with pipelined SQL

## The question

At 87e1fe6a a tenth of the fleet held 22,000 requests a second. SQL failed first, with 30% of the cores idle, as statements waited for one of eight blocking connections.
Since then a statement by key takes one round trip, and services pipeline them. One machine cannot say whether that was the limit: it has no network delay, no slow neighbour, and too few cores for 182 instances.

So: with three copies of each shard, on about 200 cores, what rate holds now, and what fails first above it?

## The first run

`tidewell.json` at scale 0.1, guarded, with 2,500 tables, no faults and a tightening every 3 s, after 130 s of warm-up. 203 cores: three control nodes of 3, three brokers of 6,
three shards with a primary of 8 and two standbys of 4, and 16 machines of services with 8. One machine's judge hung, so its sixteenth of the requests and of the history is missing.

| Requests a second | 22,000 | 28,000 | 34,000 | 40,000 | 48,000 |
| --- | --- | --- | --- | --- | --- |
| Seconds | 18 | 18 | 18 | 60 | 16 |
| Completed | 99.3% | 98.8% | 100% | 91.3% | 91.9% |
| p99, ms | 657 | failed | 200 | failed | failed |
| CPU a request, µs | 3,678 | 3,087 | 2,721 | 2,423 | 2,013 |

No promise was broken. A primary had about 200 backends.

- **The first steps were worse than the third.** In a sample during the first, the host withheld 59% of one machine of services. A generator runs on each such machine, so no routing can save its requests.
- **At 40,000 the host withheld 52% of a primary's machine,** and its keepers replaced it by a standby of 4 cores. That shard's writes then failed until the end, 45 s later.
  The error said that no standby confirms commits, and I first suspected the standby. It had kept up. The client was at fault: one late statement cut a healthy connection, and the new cold backends kept the server busy. That was mended.
- **I gave the standbys too few cores.** Any of them can become the primary.

An attempt before this one was lost, as the warehouse's shard was still loading when the warm-up began. All its large tables had fallen to one connection. It now loads in 66 s, where it had not finished in 100.

## The second question

With that client mended, and copies of equal size, does a level 40,000 hold?

## The second run

At 397fd776, on 227 cores, as all nine copies have 8. Some machines had an older processor, and a read took twice as long as in the first run.

| Requests a second | 28,000 | 34,000 | 40,000 | 46,000 |
| --- | --- | --- | --- | --- |
| Seconds | 18 | 28 | 60 | 26 |
| Completed | 99.6% | 89.5% | 97.1% | 95.9% |
| An emit's median; a write's, ms | 42; 19 | 31; 25 | 38; 29 | 44; 53 |

No step held, and no promise was broken. Tightenings took 171 ms at the median, and 431 at most.

- **A primary stood aside at 34,000,** for slow links, with no fault injected. That cost about 3.5 s of all traffic. This time the shard came back.
- **One service's upserts failed from then on, and had begun to before.** Each of three instances of `geo` makes 700 to 900 a second. A connection commits its writes in series, so eight carry about 600 when a commit takes 13 ms.
  Pipelining had removed the limit of eight for reads and for appends, which share commits, and left it for upserts.
- **Emits were slower than in the first run.** The host withheld 27% of a broker's machine in the first step. Kafka's settings were the same. Large services keep to one broker, and each broker had about 380 connections.

## The third question

A client now earns up to 32 connections for writes, one for each 25 that it completes in a second. A fixed 24 had [made things worse](a-tenth-of-the-fleet.md#more-connections-were-worse), as a slow server then gets them from every client at once.
Was that the limit?

## The third run

The same layout on new machines, with that allowance, and without the rule by which a primary stood aside for slow links. The two changes ran together, once. [Scale](../docs/scale.md) has the table.

A level 34,000 held for 60 s, with a p99 of 196 ms. At 40,000, 99.5% completed, with a p99 of 447 ms, so the goal is still missed. A write's p99 there was 105 ms, where it had been 2,087.

- **SQL no longer fails first.** Nearly all failures were refusals, and 100 requests were late. In a sample at that time the host withheld 36% of one machine of services and 18% of two brokers'. That these were the cause is not proved.
- **An emit is now the largest wait:** 24 ms at 28,000 and 34 at 40,000, twice in a row. In the first run it was 24 at 34,000, and here 31. All three runs had the new linger, pace and home brokers. 87e1fe6a had 17 to 25 at lower rates, so their gain on loopback is not shown on a network.
- **Standbys are 85% idle, and primaries 25%.** Reads leave only a primary that is slow.
- **A share is still 1.3 MB** from a machine of services. It holds the offset of every acknowledged record, which is what shows a lost one.

The three runs and the lost attempt took 114 core-hours.
