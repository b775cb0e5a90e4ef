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

With that client mended, copies of equal size, and producers that keep to one broker, does a level 40,000 hold? The last has never run in a fleet.
