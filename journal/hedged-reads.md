# Late reads, and connections that lateness opened

**The problem.** On [the whole fleet](whole-fleet.md), nearly every request met a slow shard, and three machines went from 340 to over 1,000 backends. [An earlier page](slow-shards.md) named suspects and cured nothing.

## What one machine showed

`slow-shard.json` at `--rate 700 --scale 0.6`, on ten cores, one run each. One primary loses 60% of its time for 30 s. The services' compilers were still busy, so the calm window is no yardstick: the 4 s after the fault are.

| The starved shard | Before | With this page's changes |
| --- | --- | --- |
| A read: median; p99, ms | 25.6; 139 | 10.2; 24.6 |
| A write | 32.8; 131 | 24.6; 111 |
| New connections; of those to standbys | 125; 80 | 26; 0 |
| New connections of the other shard | 43 | 27 |
| Lookups that standbys ran, of some 6,300 | 687 | 3,695 |
| All requests: p99, and p99 after the fault | 160; 33 | 88; 26 |

So the storm was real, and two thirds of it went to the standbys. The 26 that remain come to a calm shard too. Most are the connection that each writer opens for a restore token, about every 40 s.

## Reads

| Way to use a standby | Catch |
| --- | --- |
| Move all reads after a second of slowness, and hold each answer until the primary shows as much | What we had. The slow primary stayed in the path whenever anything was written, so the standbys seemed no faster, and their pipes were closed and opened every 15 s. |
| Have the primary announce what it has acknowledged | A read would need an announcement from after its call, and so the primary again. Not built. |
| Always ask all three | Three times the packets, on machines that spend more in the kernel than outside. Not built. |
| **Repeat only a late read, and judge the answer by its own row** | A missing or very new row still waits for the primary. |

Two things must hold of a standby's answer, and `Hedging` gives the reasons.

- *Not stale.* Both standbys are asked how far they are, and the read follows that question in the same packet. It works best just when it is needed: a primary that stands still sends no log, so the standbys agree.
- *Not early.* [The earlier fix](bugs/standby-read-goes-back.md) turned down the row's `xmin`, as it says nothing of a row that is gone. But a second try may simply fail. The primary's oldest open transaction now comes with each lease, and only an older row counts.
  A whole snapshot would admit newer rows, but it does not list subtransactions, so one of an open transaction would look finished.

No lease is needed: another primary would be one of those two servers, and each says that it is a standby. So lookups go on while the primary is dead, until one of them is promoted.

The delay starts at 6 ms and follows the races. My first rule aimed at two wins in three, and halved the delay every 2 s. By arithmetic, 200 clients would then have added a third to a shard's packets with no gain. It now aims at four in five, and halves every 5 s. The table was measured with the first rule.
With the second, and all else on this page, one run gave the starved shard's reads 9.7 and 31.7 ms, and 30 new connections. All requests completed, with a p99 of 74 ms against 70 before the fault and 26 after it.

An unguarded client gets the same for a lookup by a unique column. It asks for the oldest transaction once a second.

**A lease that came late was of no use.** A statement went only while the lease lasted, about 0.3 s from its question. So a primary that took longer to answer got nothing but questions. It is enough that the lease lasted beyond the statement's call, as for one that is delayed on its way.

## Each way in which lateness opened a connection

Only the first two were seen in a run, and not apart. The others were read in the code.

| Cause | Now |
| --- | --- |
| Pipes to the standbys came and went | One to each stays open |
| 150 ms of silence had the finder connect to both standbys | It asks over those pipes, after 300 ms |
| A write over a second late dropped the sample of the server's clock, so all writes took the pool | The sample stays until the next, and the write is piped again |
| A wait of 50 ms for a lock sent a write to the pool. A starved server makes even the lock on a table's end last that long | Two more tries in a pipe |
| A queue of 64 reads opened a second pipe, and one of two writes up to eight | Only a rate earns more than one and two |
| A failed renewal of the lease sent all that waited to the pool | They are piped again |
| Three pipes that were slow to open diverted everything for 10 s | A timeout or a refused connection does not count |
| The witness of a last commit renewed a lapsed lease on a connection of its own | Through the pipe |

**The price** is two idle backends for each client. At first they were opened at once, and with 50 clients in one starved process their handshakes held up the primary's pipes for 25 s. A process now opens four a second, after its primary has answered, and their arithmetic has left the loop.
 A standby's keeper read all of `pg_stat_activity` forty times a second, which those would have made dear. It now does so only before a vote.

## Wake-ups

Each finder had its own tick of 50 ms, and each client one of 100 ms. A process with eight shards so woke 240 times a second. Now the finders share one tick, and the clients' fall on one beat: 20 a second. The lease is renewed in the packet of a read, and a read's timer is cancelled before it can wake the loop.

Each flush of the log wakes both senders, both receivers and both replays. With `pgbench` at 3,000 inserts a second from 100 clients, two standbys and a crowded machine, in two runs:

| `commit_delay` | CPU of all three servers, µs a write | Times on a core, a write | Mean wait, ms |
| --- | --- | --- | --- |
| 0 | 506; 495 | 10.5; 10.5 | 5.5; 5.9 |
| 1 ms | 454; 400 | 8.5; 7.4 | 6.0; 6.2 |
| 2 ms | 364; 383 | 6.6; 6.4 | 6.6; 6.4 |

Keepers now set 1 ms, which applies only while eight other transactions are writing. That run had no such threshold.
