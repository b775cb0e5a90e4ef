# redis-outages

**Found by** an independent tester (a model).

| Rank | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 1 | Pops and writes that their callers had cancelled in an outage ran after it, so jobs were lost | Lettuce drops a cancelled command, but saw only the guard's own | Each is asked for again when it is written. One that was given up becomes a `PING`, or the script passes over it |
| 2 | An asynchronous command never timed out | A connection tells its timeout only to its first writer, which was the guard | The writer that ends commands stands before the guard |
| 2 | A server at `maxmemory` failed each read of a collection | It queues no command in `MULTI` then | The script takes the read over, and reads for the next 10 s. A read that a write has passed fails, as it would see that write |
| 2 | There, one `INCR` failed its whole pipeline | The script's own `SET` raised the error | It is that command's reply |

**Cost.** The earlier figures for Lettuce had no timers on the guarded side. One run of `RedisThroughput` on 100 bytes, on eight quiet cores, as guarded over plain:

| | Jedis | Its pipeline | Lettuce | Asynchronous |
| --- | --- | --- | --- | --- |
| Strings, before; after | 0.99; 0.97 | 0.84; 0.86 | 0.93; 0.99 | 3.0; 2.6 |
| Hashes, before; after | 0.69; 0.66 | 0.15; 0.12 | 0.72; 0.62 | 0.82; 0.55 |

The two runs were not made in turn, so the timers may not be all of the difference. Values of 65 KB were not timed again.

**Tests.** The two cases of an outage and that of a full server in `ServersTest`.
