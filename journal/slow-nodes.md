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

## Left

- A primary with a slow link stays, as before. The least round trip that the kernel has seen might tell a link from a queue.
- A node that is slow only in its CPU is not noticed, unless its answers are late.
- A link that was slow from the start counts as usual.
- A standby whose replay hangs still [holds up a failover](bugs/stalled-standby-passes-status.md).
- The standby that takes over must be able to carry the load. On a tenth of the fleet, one with fewer cores than its primary could not.
