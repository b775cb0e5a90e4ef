# Why one primary's death cost 11 s

**Problem.** On [the whole fleet](whole-fleet.md), a primary was killed for 6 s. About 2,300 requests failed each second for 11 s, and 32,271 in all. The manual says half a second.

The fleet's logs of keepers were not at hand, so **the cause there is inferred.** This page shows which mechanisms give such a shape on one machine. [A later page](starved-primaries.md) measures the clients' return, and has the cures.

## Measurements

The code is 98179f1a, as on the fleet. The workload is `evidence/tidewell/failover.json` with 20 tables, a deadline of 1 s and windows of a second. Each ran once, on a crowded machine.
The last two had one shard, two instances and 300 requests a second. The first had two shards, three instances and 500.

| Fault | Requests fail for | Lost | The shard has no primary for |
| --- | --- | --- | --- |
| The primary is killed for 6 s | 2 s, in part | 313 | Not read |
| The same, and its successor 1.8 s later. Both return together. | **6.7 s, all** | 1,970 | 6.1 s |
| The primary is killed for 6 s, 1 s after an earlier primary was started again | **8.5 s, all** | 2,549 | 8.1 s |

In the last run the keepers' logs give, in seconds after the kill: 6.0 the victim is started; 7.4 its PostgreSQL starts; 7.9 all three elect it; 8.1 it leads; 8.2 both follow. Requests complete again from about 8.5.
So the outage is **the victim's absence, plus its start, plus the clients' return.** With 6 s of absence, 11 s needs a start and a return of 5 s in place of 2.5. That is likely where threads wait longer than they run, and recovery has more log.
Its failures are level and then end, as the fleet's did.

## The mechanism

`Election.isQuorum` wants two copies that are *whole*, or all three. A copy that has restarted is not whole until it has caught up with a primary. So if the primary dies while either standby is away or catching up, nothing can be elected until the dead one is back.
That is right: the one whole copy may lack a commit that only the dead one and the restarted one had. The manual's half second holds only with both standbys fit. The fleet had two ways to be otherwise.

1. **A copy was still being rebuilt.** A primary that stands aside, or is replaced while it is starved, is halted (`Keeper.step`), and must then be rewound or copied. That takes 2 to 70 s, after a checkpoint. The kill came 54 s after the overload of 400,000 a second, and nothing records the keepers' changes of role.
2. **The stand-in killed two copies.** In `Faults.applies`, each machine asks by itself who leads, 0.5 s ahead, over three new TLS connections in series. A machine that is some 0.7 s late finds that its own copy has succeeded the victim, and kills it too.
   If it finds no leader, it takes the first copy. The guard against this, `primaries`, holds only within one process. The run's list of hits would show it. This race was read in the code, and only its effect was run.

## What it was not

- **The guard's takeover, 4.1 s.** 6 + 1 + 4.1 fitted well. But while one copy stays whole, `Election.lineage` keeps the run, so guards claim nothing. Both long outages ended within about half a second of the election.
- **The pipes' rest of 10 s** (`Primary.REST_MILLIS`), which also fits the number. It needs three pipes in a row that fail to open although the JDBC driver has just logged in, and the pool serves meanwhile. Its warning is in neither long run's logs.
- **A pipe's patience of 10 s.** A killed server's sockets close at once, and a new term cuts those of a frozen one.

**Not ruled out: the clients' return.** Each guard opens up to three probes, a login, a spare connection and its pipes, all with TLS. A machine of the fleet had 340 to 790 backends, and the most new connections seen there were 113 a second.
At that rate they take 3 to 7 s. It would give failures that fall off, and could be the 7,000 beyond the level 11 s. Two or three clients cannot show it, and no run with many was made.

## The cure

1. Have one machine choose a fault's victim, or give up a fault whose answer comes late. Put each shard's changes of role, and the standbys that its keeper misses at the fault, into the result. The next run then tells the two ways apart.
2. Shorten the time in which a shard has no spare copy. A primary that stands aside could stop in order and let its successor take its whole log, and so need no rewind. **This must come before starved primaries are moved more often,** since each move opens that time.
3. A kill in that time still costs the victim's absence. Only a fourth copy would change that.
