# Making a fleet's run cheaper, and its table the project's own

**The problem.** [The whole fleet's run](whole-fleet.md) cost 515 core-hours, of which a fifth was measured. Its table came from five scripts and a patch, and could not name a slow shard or say whether reads moved.
None of what follows has run on a fleet yet. It was rehearsed with two and three addresses of one machine.

## The run's own process was under the agent

Merging had run under barriers, and the reason was not in the merge. The process that runs a machine started an enforcer to label the loaded rows, and an enforcer attaches the agent. So replaying, loading, judging, merging and the delay of packets all had barriers.

| Option | Outcome |
| --- | --- |
| Exempt those classes | Not built. It leaves their libraries, and the agent's start. |
| Judge and merge in another JVM | Not built. It leaves loading, and needs one more hand-over by files. |
| **Start no enforcer** | Chosen. An admin can declare a load and use the registry, as `pmesh sql` does. |

Merging 154 made-up findings with 26 million offsets, about a 27th of the fleet's, took 2.2 s under the agent, 0.83 s without, and 0.48 s with partitions spread over four cores. That is one run each on a busy machine.
So the agent explains only about half of the fleet's 115 s. The rest may have been its host, or waiting for the last judge.

## Rows found once

`bench-rows` keeps one bitmap for each table, and a shard filters the few that it has. A bitmap for each shard would save that filtering, but would be sparse, at two bytes a row, and every machine gets the whole file.
The machines of services could each replay their own part and send it, which needs no file. That was not built, since it makes the shards wait for the machines that should start last.

## The warehouse

It is not faster. With no row to load, making and enrolling 25,000 tables took 135 s on a machine with a load of 80, so the time is PostgreSQL's and not the loader's.
A copy made beforehand would be some 100,000 files. What is left is to start the stores first, so that the 1,200 cores of services do not wait for it.

| Core-hours, by arithmetic | The first run | Stores first |
| --- | --- | --- |
| Starting machines and copying | 133 | 133, and the stores load meanwhile |
| Further set-up | 115 | 56, for 100 s of services' start |
| Warm-up of 110 s | 61 | 61 |
| Measured | 103, for 184 s | 67, for 120 s |
| Draining, judging, merging and fetching | 100 | 36, for 65 s |
| All | 515 | 353, and 376 with the three faults |

So the goal of 350 is at best just met, and only a fleet can tell. A warm-up of 90 s would save 11 more.

## Consent

Each machine judges its own history, so each needs all members' choices. The earlier ones follow from the seed, and are a predicate. The first machine posts the later ones, with their times, in the registry.

The earlier ones go in by the ordinary import, before the services start. A backup of the roots made beforehand was the other way, and was not built: a restore suspends the roots, and distrusts every database.
At 46,000 a second, the whole fleet's 15 million would take over five minutes, so **consent is not yet within that budget.** It needs an import that is one snapshot.

The first rehearsal had a needless block, which looked like a fault of judging on two machines. One machine had 18 in 1,997 audited cases: see [the bug](bugs/one-members-batch-divided.md).

## Starving

A cgroup's quota would withhold only what a process uses beyond it, and needs root. So the fault stops and continues the process and its descendants, and goes by the time that they really stood.
The first slices were 15 ms on average. By arithmetic a read would then wait 6 ms longer, which is under every threshold of the clients, while the fleet's slowest reads took hundreds. They are now 60 ms at a share of 0.6, as under a quota's period.
The kernel sees no stolen time in this, so rules that read it, such as `Strain`, are not tested by it.

## One victim on many machines

Each machine asked by itself which copy leads, half a second before a fault. One that got its answer late found the successor, and killed that too. The fleet's 11 s after one primary's death may have been that.
Machines now ask 3 s ahead, and one whose answer comes after the fault's time strikes nothing and says so.

## Joined reads stay out

fd6c9871 took out the reads that go to a lagging server in one transaction. They were not brought back, and their soundness under today's guard was not established: its statements and the pipes were being rewritten at the time.
Whoever tries must show that a lookup's checks of time, lease and consent hold for each read of a shared transaction. [Their gain](pipelined-sql.md#reads-that-go-together) was in the tail of a saturated server.
