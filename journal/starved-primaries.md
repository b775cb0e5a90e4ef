# Replacing a primary: the clients' return, and a starved one's handover

**The problem.** One primary's death [cost the fleet 11 s](a-primarys-death.md), and nothing moved a primary whose host withheld its cores.

## The clients' return

That page left the clients' return as not ruled out. It is the larger part even with 14 clients: in `slow-shard.json` the keepers had a new primary and its standby after 0.7 s, and requests failed for three seconds.
A trace of each of the guard's queries, with its backend's CPU, showed what one client asks of a new primary.

| Step | The server's CPU, ms | Before | Now |
| --- | --- | --- | --- |
| A guarded JDBC connection | 14 | One for each login, of which a stale stamp caused more, up to four of the pool's, and up to two of the guard's own | One |
| A probe for the new primary | 7 | One to each copy | None: the standbys' pipes are asked |
| Verifying the server | 15 | Once | Once |
| Reading a table's catalog and dependencies | 39 | Once, or once for each thread of the pool | None, if the run and the epoch are the same |
| A pipe for reads | About 12 | One or two | None: the promoted standby's pipe serves |

With 221 clients, the old way comes to an estimated 40 to 60 core-seconds on a machine with some three cores to spare, which is the fleet's figure. That is arithmetic, since its logs are gone.
A cold client also takes 250 to 350 ms for each TLS handshake, and three of those came in series. Now the pipe for writes opens while the server is verified.

| One run each, on ten cores | Before | Now |
| --- | --- | --- |
| `slow-shard.json`, 14 clients: requests lost by the kill | 718 | 92, nearly all in one second |
| 100 clients in one JVM, 1,000 statements a second: seconds until none is late | 11.5 | 6.5 |
| The same: connections to the new primary within 13 s | 1,104 | 567 |

The second rig was not committed. Its clients share one event loop for all their handshakes, and the server used under two cores, so it shows the connections better than the time. Both ran before the last two fixes of the pipes. After those, the study lost 102.
On cores that other work had filled many times over, a smaller run of it still lost 765 of 2,234 in 15 s.

Statements are still planned anew, since their text holds the server's stamp. Verifying over the pipe would save the last connection, but would state the rules of a takeover twice.

**While another copy is away,** a death still lasts until one of the two is back. The one that is left may lack a commit that only those had, so only a fourth copy could change that. What can shrink is the time for which a copy is away.

## A handover with no rewind

A shutdown sends the whole log, but only after a checkpoint, which has taken 50 s. `Drain` has the server refuse new clients, ends the sessions, flushes, and waits until a standby has it all. Then the server is killed, and replays its own log as a standby.
If any of that fails, it is rewound as before. Stopping the writers with a signal was not tried: one of them is mostly in the middle of a flush, which no standby would get.

## When to move

The first rule was the brokers': 25 points more withheld than from both peers, for 2 s, and at least 45%. In the same study it made things worse:

| 30 s with 60% withheld | Completed | p99, ms |
| --- | --- | --- |
| Late reads are [repeated](hedged-reads.md), and the role stays | 100% | 88 |
| The role moves after 2 s | 98.0% | Failed |

The handover needed no rewind. But it took the keepers 1.5 s on those full cores, and the clients 2 s more, before the changes above. A write that waits 110 ms is better off than one that meets a failover, and one second of failures is already over the 0.1% that 30 s allow.
So `Shortage` moves the role only where staying fails requests too: the machine has no idle time left, or loses three quarters. The heir's machine must have room, as in a ring it already has a primary.

In one more run the machine was that full, the role moved after 6 s, and 98.8% completed. So a handover still costs its shard two to three seconds there.

**So a goal is missed.** With 60% withheld in slices, writes keep a p99 of about 110 ms, which is over twice the calm one. A handover would have to take under about 0.3 s to mend that, and PostgreSQL's promotion with the standby's change of timeline takes that alone.

**Not measured:** time that a real host steals, and the thresholds on a fleet.
