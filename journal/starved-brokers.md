# A broker whose host withholds its CPU

## The problem

On [three tenths of the fleet](three-tenths.md#the-fourth-run), a host withheld over half of one broker's machine. Every write waits for every copy in sync, so an emit's median doubled for the whole queue, wherever its record went.

The rig here has three brokers and nine producers at 3,000 events a second, behind a tunnel with round trips of 2 ms. It stops one broker for 20 ms in every 38, both at random. That gave the fleet's picture: the median rose from 26 to 59 ms, and the p99 from 50 to 214.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Send records with no key elsewhere, or move the leaders | The first was there already. The broker is still a follower of every partition. |
| Acknowledge with two copies of three | Kafka elects any copy in sync, so it would lose records. |
| A leader drops a follower that is slow | A slow leader finds all its followers slow, and stays. |
| Judge a broker by its own rounds | Those of its peers are slow too, as they fetch from it. |
| **Measure what is withheld, and stand aside as [for a sick disk](slow-nodes.md)** | Load cannot fake it, and no rule of safety changes. |

`HostProbe` takes the larger of two shares of each half second. One is what the kernel counts as stolen. The other is the time by which a sleeping thread woke late, less its wait for a core and the pauses for garbage.
Nodes tell each other their shares, in the byte that said whether they are well. One whose share is 25 points above every peer's, four times in a row, stands aside. It still copies, but no write waits for it.

A host withholds less from a broker that rests, so that cannot show that the trouble is over. The leave lasts 10 s beyond the last sign, and twice as long after each relapse, up to 320 s. It ends at once if a peer falls silent or fares worse.

**The price.** Meanwhile an acknowledged record is sure to be on two disks and not three, as when a broker is down, and two brokers lead all partitions.

## Sick disks and links under load

The same rig showed that **brokers under load did not stand aside at all for a link, and only after 5 s for a disk.** `Strain` excuses a machine that is busy, or carries over half of its peak traffic, and so any at work.
That rule is for a primary, which alone has clients. Brokers share their load, so one that is slower than its peers is sick, whatever the cause. They no longer use it.

By reading, nodes whose links all slow down together could then all yield within one round of questions. So a node with symptoms on every link now calls itself unwell, a second before it may yield.

## Measured

One run of each version, on a shared machine whose load was about 70 in the first and 30 in the second. So compare each fault with its own calm. An emit is late after 250 ms. None failed.

| Fault of one broker | Before: median; p99, ms | Late traffic | After: stood aside in | Then median; p99, ms | Late traffic |
| --- | --- | --- | --- | --- | --- |
| None | 26; 50 | | | 26; 46, falling to 15; 27 | |
| Half of its time is withheld | 59; 214 | 0.02 s | 2.3 s | 19; 33 | None |
| Its syncs take 1 s | 1,253; 4,981 | 4.9 s | 0.8 s | 16; 29 | 0.7 s |
| Its link takes 50 ms each way | 352; 561 | 6.9 s of 8 | 1.7 s | 15; 30 | 1.4 s |
| Its link loses 5% | 204; 848 | 4.7 s of 12 | 5.9 s | 14; 23 | 1.3 s |

**Not measured:** time that a real host steals, which this machine cannot inject, and any of this on a fleet or near the brokers' capacity. A lossy link is still slow to be noticed.
