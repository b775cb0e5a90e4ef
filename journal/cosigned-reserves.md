# Reserves that others co-sign

This page has the design of [panels](../docs/fence.md#panels), why it was chosen, and what building it showed. [cosigners.pml](../evidence/spec/cosigners.pml) checks its safety.

## The problem

[A reserve](reserves.md) lets an enforcer work for 90 s alone, so a fence waits that long for one whose machine is lost. If 1% of 1,800 instances vanish in an hour, withdrawals stand still for 37% of it.
The aim is an acknowledgement within 6 s of the loss of any one instance, machine or availability zone, and still 75 s of work with no control plane.
A lost machine is alone, while an outage meets everybody. So let an enforcer go on only while it can show that it is not alone.

## The candidates

| | An enforcer with no grant goes on | A fence passes a silent one |
| --- | --- | --- |
| Today | Alone | When its reserve ends |
| Cells | Not at all. Wardens hold the reserves, and it needs two of its cell. | After a term |
| No newer | In slices of 3 s, signed by a quorum of its *panel* of other enforcers. One signs only if it has heard of no newer edition. | Once so many of the panel have the edition that the rest are no quorum |
| Annul | The same, but one signs until the roots annul this very reserve, which they do after a second's silence | Once so many have confirmed that |
| **Hand over** | The same, but one always signs, with its own edition as the floor, and hands that edition over | As for *no newer* |

## The comparison

Commit 6fd5270e has it, as `Comparison 20`. It plays 1,800 enforcers on 150 machines in three zones, with five roots, three cells and four editions a second. One machine in twelve delays its messages by up to 300 ms.
It has none of the production code, Raft is only a delay, an enforcer never moves to another cell or gets another panel, and an edition takes no time to send. So it ranks designs, and promises no figure. It fails on any use of a fenced edition, and none did.

Each cell has the worst of 20 seeds, and in brackets how many missed the aim. "3 of 6" is quorum and panel. A machine's enforcers have their panels on the same six machines, three in each other zone, except where it says "apart".

| The slowest acknowledgement, s, after losing | Today | Cells | No newer | Annul | **Hand over, 3 of 6** | The same, apart | 2 of 4 | 4 of 6 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A machine | 90 (20) | 4.0 | 4.0 | 4.0 | 4.0 | 4.0 | 4.0 | 4.0 |
| Its link to the control plane only | 90 (20) | 4.0 | 4.0 | 4.3 | 4.0 | 3.9 | 4.0 | 4.0 |
| A zone, with its control nodes | 90 (20) | 4.1 | 4.4 | 4.4 | 4.4 | 4.2 | 4.2 | 4.4 |
| A zone, and a machine of another | 90 (20) | 4.1 | 90 (20) | 90 (20) | 90 (20) | 90 (20) | 90 (20) | 4.4 |
| 8 machines at once | 90 (20) | 4.0 | 4.0 | 4.0 | 4.0 | 90 (4) | 90 (3) | 4.0 |
| 30 at once | 90 (20) | 4.0 | 90 (17) | 90 (17) | 90 (17) | 90 (20) | 90 (20) | 90 (5) |

| Enforcers that stop, %, after losing | Today | Cells | No newer | Annul | **Hand over, 3 of 6** | The same, apart | 2 of 4 | 4 of 6 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The roots | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| All control nodes at once | 0 | 100 (20) | 20 (2) | 0 | 0 | 0 | 0 | 0 |
| All, within 2 s | 0 | 100 (20) | 24 (2) | 3.4 (5) | 0 | 0 | 0 | 0 |
| All, within 5 s | 0 | 100 (20) | 28 (10) | 4.8 (12) | 0 | 0 | 0 | 0 |
| Within 2 s, and 8 machines | 0 | 100 (20) | 25 (2) | 3.9 (4) | 0 | 0.1 (1) | 0 | 0.7 (4) |
| Within 2 s, and a zone | 0 | 100 (20) | 32 (2) | 1.3 (3) | 0 | 0 | 0 | 100 (20) |

- **Cells** fence best of all, and are the simplest. But wardens are the control plane, so they give up the second aim.
- **No newer** fails under consent. With four editions a second, a control plane that dies leaves one cell an edition behind the others, and nobody signs for a quarter of the fleet.
- **Annul** was my favourite, since it compares no editions and sends none between services. But a control plane that dies over a few seconds looks like silent enforcers to the roots that are left, and they annul the reserves that are about to be needed.
  It first showed 6.7 s for a cut link. That was the comparison's fault, which looked for silence only on the oldest edition.
- **Hand over** needs no new decision from the roots. A signature is a grant, and rules 1, 2 and 5 hold for it as they stand.
- **3 of 6** survives an outage together with a zone's loss, and 4 of 6 fences through a zone's loss together with a machine's. No quorum over two zones does both. Stopped traffic is worse than a late withdrawal, and for the living the second gap closes once panels are chosen anew.
- **One set of machines** for a machine's panels makes 150 chances of bad luck out of 1,800.

Letting a signer sign only while it has a lease itself would also pass a silent group that is not closed. It was not tried: fences would wait a slice for each step of a chain, and in an outage stops would spread the same way.

## The rules

The model holds in 10.6 million states, with two panels of three that overlap. Without any one of these it finds a delivery after the acknowledgement.

1. The log names a reserve's panel, by incarnation. Only their signatures count, and only for that reserve (`PANEL`, `INCARNATION`, `SAME_RESERVE`).
2. A slice counts from when it was asked for, and only with each signature's floor installed (`SENT`, `FLOOR`).
3. A signer is clear for an edition once it has it, and its signatures with a lower floor have run out (`EXPIRY`). In calm times it has signed nothing, so its usual report says that too.
4. One that stops in good order signs no more, and is then clear for all editions (`FAREWELL`).
5. A fence passes a reserve once panel − quorum + 1 of its signers are clear (`BLOCKING`).
6. A new panel is a new reserve, given only for the newest edition. The old one counts until the enforcer has dropped it, after its last slice has ended (`CURRENT`, `OLD_PANEL`, `DRAINED_DROP`).

## What building it had to settle

Neither the model nor the comparison covers these.

| Question | Chosen | Instead of |
| --- | --- | --- |
| Who signs an edition that passes between services | The warden that sends it, with its certificate's key, once for all its enforcers. That is the trust which its connection has already, and a revocation ends both. | The roots. A warden encodes its own deltas, so the roots' signature would not fit those, and a key in their state could never be revoked. |
| What a signer keeps | The signed directory, and up to 128 updates in 1 MB, of at most 256 KB each | The last few seconds: an outage needs the last editions for as long as it lasts |
| How a signer says that it is clear | In a field of its own | Delaying its usual report. One enforcer that draws a slice while it changes wardens would then hold up fences for 3 s after it is back. |
| Who proposes signers | The roots' state machine, in the receipt. It has all enforcers, and sees who stops renewing. | Wardens, which each see only some |
| Signers that are unreachable | The enforcer greets all six before it asks for the panel, and keeps the connections. An outage then needs no handshake. | Connecting when the outage comes: 10,800 handshakes in one second on 1,800 instances |
| How small a cluster | Up to three signers on one machine, so three machines do | Six machines |
| Two availability zones | Half the panel at home, so either outlives the other's loss together with the control plane. A fence then waits out a lost zone. | All six in the other, which stops the survivors |
| Positions | A signature counts only if the asker's history has both the signer's position and its own. After a restore, fences wait out all reserves, as before. | |
| Copies of the registry | An announcement still waits for the holder itself, so copies may last as long as the reserve | Ending them with the slice. In calm times they rest on grants, which carry no announcement, so signers cannot vouch for them. |
| Wills | Kept, for small clusters and for announcements | Deleting them |
| A new instance | A *pending* panel, by which it draws nothing, until it has reached its signers or 2 s have passed | A reserve with no panel at first. Its loss in the first 6 s would have held fences for 90 s. |
| The upgrade | Panels wait for version 2 of the format `leases`. A reserve from before is one with no panel. | |

**A trap that the model cannot have.** The model's signers stay clear for ever, but the log forgets a signer 90 s after it has gone. A holder's floor could so fall, and a lagging holder would then have got a new panel although a fence had passed it.
So an entry keeps what its panels have shown. That mark must go when a panel is added: four signers that have left are clear for all editions, and would have made every later fence skip the holder.

**Renewals.** Without slices in calm times, a transfer has only what is left of a grant. Two lines that each renewed every 2 s could leave 1.2 s. They now take turns, so the same messages leave at least 2.4 s, and one timer serves both lines, their review and the slices.

## Results

On real processes (`PanelTest`: nine enforcers, three zones, nftables, a machine at six times its cores), a withdrawal was acknowledged after:

| Cut off | Seconds |
| --- | --- |
| A zone, from the wardens only. It went on working, and obeyed the withdrawal. | 3.8 |
| An enforcer with two of its signers | 3.7 |
| A zone | 3.8 |
| A zone, while the roots' leader is frozen | 4.7; in another run 5.7 |
| An enforcer with three of its signers | Not before the cut was healed |

With 180 enforcers on 30 declared machines, all had panels within about 30 s of a slow start, and their 1,080 connections carried no byte in 15 calm seconds. After the control plane was killed, they worked for 80 to 89 s.

The simulation runs the production code. With four editions a second, it requires 6 s after the loss of an instance, a machine or a zone's enforcers. It requires 75 s of work after the control nodes have died within 2 s, with or without a zone.
About 2,800 runs on this code found no violation. Nine of ten rules, taken out one at a time, each gave one. The tenth, that an old panel stays on record until its last slice ends, needs a transfer that no run had, so `HeldPanelTest` has it.

## What an independent check found

An independent tester (a model) recorded clients on real processes under cuts, and read the code. Its runs had no forbidden delivery. The simulation had found none of these.

| Find | Now |
| --- | --- |
| A receipt names the holders that are catching up, but the roots decide for each report. With two reports of one holder in a filing, a warden could hand out a panel that the log lacked, and fences would pass a holder that drew alone. | A filing has one report of each holder. |
| An edition that was handed over could come without the directory that says that a service observes, so a label could be dropped. | The directory goes with every edition that is handed over, and such an edition needs it. |
| A change of consent that was in flight to a root of the lost zone waited for its deadline: 10.4 s. | The client probes that root, and repeats the change elsewhere after 1.7 s. |
| One zone's instances stopped in good order, and 3 s later another instance was lost. Fences waited 95 s: one failed trial of new signers had made it give up a panel that would have served. | It keeps three signers for a minute, and with fewer it tries twice. |
| At 1,000 withdrawals a second, a cut of the zone with the roots' leader took 7.0 and 7.9 s. Another zone took 5.2 s, and a machine 3.8 s. | Open: the aim is missed there |
| While 2M UUIDs were imported on a crowded machine, three of 12 enforcers refused allowed work, one for 18 s. By reading: one that lags behind a large edition has neither a grant nor a slice, where it used to draw on its reserve. | Open |
| An instance was lost, and 15 s later another zone was cut off. Fences waited 74 s. | Open |

**The last one.** A dead holder needs four clear signers for each new edition until its reserve ends, and cannot ask for a new panel. At 1% of 1,800 instances lost in an hour, about a quarter of zone losses would meet such a holder.
The comparison had this only as "a zone, and a machine of another" at once, and I wrongly took it that new panels close the gap.
A cure: a signer renounces for good a panel whose holder the roots call silent and which has not asked it for a slice, and four renunciations end the reserve. Unlike *annul*, that spares a holder that is drawing. It needs the model first.

## Renouncing a lost holder

That cure is built, as version 3 of `leases`. The other two open finds have pages of their own: [the leader's zone](slow-fences.md) and [the laggard](bugs/large-edition-stops-a-laggard.md).

| Question | Chosen | Instead of |
| --- | --- | --- |
| Who says that a holder seems lost | The roots, in the directory, once fences have passed it for 5 s or it has used up a quarter of its reserve | Receipts, which reach a signer only every 10 s. Or keep-alives on the panel's connections, which miss a frozen process. |
| What is renounced | The holder's panels up to a number | The holder, which in a small cluster could then never have a panel again |
| How a holder that is alive learns of it | Its panel stays in that list for as long as it is on record, and it asks for the same signers under a new number | A word from its signers, which it does not ask in calm times |
| When a signer may | Once it has signed nothing for that holder for 5 s. So one that is drawing slices is spared. | |

The model holds with it in 1.9 million states, and fails if a signer renounces while a signature runs, signs afterwards, or counts for another panel.
In the simulation an enforcer is lost, and 10 to 40 s later another zone. All of 60 runs were acknowledged within 6 s, and none of 8 without renouncing. In 60 more, the enforcer returned and then outlived the control plane.

**What it costs.** An enforcer that was cut off from all, and reaches its signers again during an outage, now stays stopped. Losses within about 10 s of each other still wait out the reserve. It was not run on real processes with two losses.

## What it costs at rest

Measured once each on a crowded machine, a minute after the start, so the code was cold. Only the counts mean much.

| Wake-ups a second of an idle control node | Before | After |
| --- | --- | --- |
| Its two lease threads | 41 | 25 |
| The warden's two helpers | 20 | 1 |
| All its threads | 302 | 249 |

Its CPU did not fall measurably: about 40 ms a second without the compilers, most of it gRPC's for Raft's heartbeats, trial commits and the audit's pulls.
An idle enforcer's lease thread took 4 ms a second for one renewal, and its wills 0.7 ms. Leases still travel by gRPC. Plain frames, as the audit and panels have, are the next thing to try.
