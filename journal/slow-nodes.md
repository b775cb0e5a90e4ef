# Replacing a node that is slow

## The problem

A dead or frozen primary or broker cost under a second, but nothing replaced one that still answered. An independent tester (a model) measured faults of 16 s: a primary's link of 50 ms cost 12.5 s of traffic,
a broker's link that lost 5% cost 7.9 s, and a broker's sync of 1 s cost 5.8 s. A primary that took no connections [stayed for good](bugs/keeper-deaf-primary.md).

## Options

These were weighed on paper. Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Fail over when commits are slow | Overload and a shared disk make them slow too, and then each failover adds load. |
| Shorter timeouts | The same, and a link of 50 ms is inside any timeout that a second region allows. |
| The peers vote a node out | It changes the keepers' election, in which a standby that hears its primary never votes. |
| **A node compares itself with its peers, and stands aside** | To the others that is a crash, so no rule of safety changes. |

## The rule

Keepers and brokers share `Health`. Each node times a sync of one byte, and keeps asking each peer whether it is well. It is sick if its syncs have been slow for 0.7 s, if five answers in a row from *every* peer
took 40 ms more than twice the usual, or if all peers answer and none asks. It yields only while all peers say that they are well, which a single slow sync in the last second ends.

A primary resigns, and restarts as a standby. A broker names itself among the suspects in its pulses, so its peers fence it and take the controllers' lead, and its heartbeats ask to stay fenced.

## Measured

One run of `long-scroll.json` at 300 requests/s, with four faults of 16 s and a tightening in each. It had 12 cores of a machine whose load was over 200, so the losses are upper bounds. No promise was broken, and no node stood aside without cause.

| Fault | Stood aside | Traffic lost in the 27 s from its start |
| --- | --- | --- |
| Both primaries' syncs take 1 s | Yes | 14.5 s, of which 3.4 after the fault, on services that had just started |
| A broker's syncs take 1 s | Yes | 4.8 s |
| Both primaries' links take 50 ms each way | Yes | 5.2 s |
| A broker's link takes 50 ms, and loses 5% | Yes | Under 0.1 s |

So only the last met the goal of 2 s. Why the others lost traffic after the node had left is not known. The pipelined SQL client of that build could keep an overload alive.

**The rule for slow links was then taken out for keepers.** On a tenth of the fleet at 34,000 requests/s, a busy primary stood aside for it with no fault, which cost about 3.5 s of traffic.
An answer's time includes the queues of the asker's own machine, and only a primary has clients, so under load it always looks worse than its standbys. Brokers share their load, and keep the rule.

## Telling a link from a queue

| Measure | Why not, or why |
| --- | --- |
| The time of an answer | Built first. Load fakes it, and it misses lost packets, since most answers are still quick. |
| The kernel's round trip and retransmissions | Java has no `TCP_INFO`, and `/proc` lists every socket of the machine |
| The time of a blocking `connect` | It leaves the peer's process out, but has this one's wait for a core |
| **Open 24 connections, sleep, and count those not yet made** | Only kernels take part. A thread that wakes late finds more of them made, so load errs toward health. |

`LinkProbe` does that only after a slow answer. A round with any late handshake adds a point, and any other takes one. A node with six points on every link is sick. With 5% of the packets lost, nine rounds in ten are late.

No node stood aside in a run on a tenth of the fleet at up to 52,000 requests/s, in which a host withheld 47% of a broker's machine. On one machine with a load of 100 to 150, the six faults below each caused one such move, and nothing else did. Both runs came before the next change.

**"Only kernels take part" was wrong.** On three tenths of the fleet, a primary whose 8 cores were all loading tables stood aside for its links, and the run was lost. Packets there cross a tunnel in user space, which probably waited for those cores.
So `Strain` now watches the machine. For 5 s after under 20% of its time was idle, over 10% was withheld, or its links carried over half of their peak, no link becomes sick, and a disk must be slow for 5 s.
The price is that a busy machine with a truly sick link stays. It was not enough: a link is now [judged by its best packet](bugs/busy-primary-stands-aside.md).

Two more rules came from reading. A broker that stood aside came back whenever a peer had one slow sync, though that peer now had its work too: it now stays away until a peer refuses connections, or is unwell for 5 s.
And a keeper that has stood aside calls itself unwell for 20 s, so that a load which makes any primary sick cannot send the lead round.

## The election as a state machine

`Campaign` and `Leadership` now take ticks and answers, and `Canvasser` and `Beats` have the sockets. `SimulatedNetworkTest` runs them with `Allegiance`, message by message, under delays, one-way cuts, freezes, crashes and old disks.
The keeper's few lines between them, and PostgreSQL, are still imitated.

Seed 182 found a new primary that committed within the old one's lease. A former primary that voted reported only what it had promised as a standby, and the standby whose promise its lease rested on was not asked.
A real keeper kills its server before it votes, so probably nobody could have read there. It now reports its own lease too.

## A cheaper handover

By the logs, a standby was promoted 0.15 s after the primary stood aside, and the first commit could come after 0.48 s. The rest was the old lease, which guards may hold for 0.4 s.

Now a primary with the first signs of an ailment grants guards only 0.15 s at a time. At the verdict it serves until those have run out, and sends `RELEASE`. An orderly stop does the same.
The simulation checks that no lease is cut short. A handover is still not free: statements under way fail, clients connect anew, and the old primary is rewound.

## Under the main job

`evidence/tidewell/slow-nodes.json` has six faults of 16 s, and three tightenings during them:

```
jq -s add workloads/evening-peak.json evidence/tidewell/slow-nodes.json > slow.json
pmesh bench slow.json --rate 1500 --scale 0.2 --warmup 40 --drain 10
```

Before these changes, on 12 cores of a busy machine, they cost 2.3, 0.5, 10.5, 7.2, 1.0 and 5.3 s of traffic.
After them, in one run on 32 quiet cores that were 69% idle, the primary's disk cost 0.27 s and the broker's 0.11 s, and no promise was broken. The machines differ, and the services changed too, so that is not the gain of these changes alone.
That machine could not inject the four faults of links, so **their cost is not measured**.
## Left

- A primary that is slow only in its CPU is not noticed, though [a broker is](starved-brokers.md). Nor is a disk whose syncs stay under 175 ms.
- A link that was slow from the start counts as usual. One that is slow only toward clients is not seen.
- Clients could keep connections to the standbys open, to spare a new primary their handshakes. That was not built.
- The standby that takes over must be able to carry the load. On a tenth of the fleet, one with fewer cores than its primary could not.
