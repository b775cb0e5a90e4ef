# The hot shards

**The question,** which one machine and a tenth of the fleet both hide: why do the shards of `tastes` fall behind on [the whole fleet](second-fleet.md)? The smallest cluster that can say has four of them, with their real 72 writers and 45 readers, and real round trips.

```
pmesh bench workloads/studies/hot-shards.json --rate 13000 --warmup 60 --topology ...
```

It ran three times, once for each row below, on 18 virtual machines of 114 cores with a round trip of 2 ms, for 11 core-hours each. Each run had other hosts, so the waits compare only roughly. The counts of statements do not depend on that.

## Wrong guesses

The run's table could not say what a primary waits for, so it now samples that each second, with the bytes and page images of its log.

- **A storm of page images.** With 256 MB of buffers and a checkpoint for each gigabyte, I expected most rows to log a whole page. A calm shard logged none. It comes only after a promotion.
- **Writers that queue for each other's busy rows.** Events have no key, so all 72 write the busiest members. No calm backend waited for a row. That too comes only after a stall.

## What it is

**The number of statements.** A batch has three or four rows for each shard, so a shard took 1,100 to 1,700 statements a second for 6,500 rows. Each woke three servers, and their backends mostly waited for a standby that was waiting for a core.
The writer merged batches only when it was already late. So a shard had to be in trouble before its load fell.

| At the fleet's full rate | Statements a second, a shard | PostgreSQL on all four: cores running; waiting | The machines' time withheld, % | A read, ms: median; p99 | Busy backends, a primary |
| --- | --- | --- | --- | --- | --- |
| Before | 1,133 to 1,696 | 11.8; 38.7 | 29 | 10.0; 53 | 24 to 37 |
| A period of 200 ms, and 512 batches under way for 128 | 323 | 8.7; 8.6 | 9 | 4.6; 40 | 1.5 to 4 |
| And the two rules below | About 310 | 9.4; 10.3 | 10 | 3.4; 12 | Not read |

The price is that an event reaches its table later: 202 to 218 ms at the median, against 161. The study did not fall behind even before, so **it shows the cost and not the fleet's collapse.**

## After a stall

The second run also killed a primary. Its successor led after 0.7 s, and yet the shard's reads failed for eight seconds: **51,732 requests,** much as on the fleet.
All writers came back at once, each with two new connections and all the rows that had gathered. Then 44 backends waited for each other's rows, the log grew by 35 MB a second, and a write's p99 was 22 s. My 512 batches had made that worse.

By arithmetic, two rows of one shard have the same key with a chance of 7.5 in ten million. So 72 statements of 100 rows seldom meet, and of 1,000 rows each meets dozens, and waits for their commits. A stall makes statements large, which keeps the stall going. That fits the fleet's shards that never recovered, but was not seen there.

A writer is now told how many others there are (`Pace`). It locks only its share of 8,000 rows, and after an outage it rests for a random time, so that the readers connect first.

| After the kill | Requests lost | Backends that wait for a row | A write's p99, s | An event's p99, s |
| --- | --- | --- | --- | --- |
| Before | 51,732 | 44 | 21.7 | 23.6 |
| After, on quieter hosts | 8,409 | 2.2 | 2.7 | 5.5 |

The two rules were not measured apart. Failures still last for six seconds, in two waves: the readers' return, and then the writers' with their page images. The goal is two.

## Also changed, and not measured by itself

- A table's shards lay in a row, so a machine of the ring had three copies of the busiest table. They are now dealt round the ring.
- A pool keeps an idle connection for a minute, and not 10 s. I took that for the cause of four new connections a second at each shard, but 2.5 remain.

**Not built:** a consumer that repeats only the failed batch. A later batch may have written the same key, so it would break the order of a key's rows.
