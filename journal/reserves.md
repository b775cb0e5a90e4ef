# Working without the control plane

## The problem

A lease lasted 5 s, so a minute without the control plane cost 58 to 65 s of all traffic. An enforcer that may go on alone for a minute is one that a fence must wait for as long.
The goal was to pay that only for an enforcer that is really silent: 250 ms when all answer, under 5 s after any process has crashed, and 100 s at worst.

## Two designs

**One long term** is the commit "Try one long term with proved deaths in place of reserves". Grants last 90 s, and a proof of death frees an enforcer's.
But a warden's death ends none of the grants that it gave, and only it knew who has them. The same holds for a root's start.

**Reserves** leave the short grants as they are, and add a long one whose record is in Raft. Control nodes then need no proof of death at all.

`FailureBenchmark`, with 30 enforcers on a machine at load 30 to 80, one run each:

| From the failure to the acknowledgement | Long term (`90000 0`) | Reserves (`4000 90000`) |
| --- | --- | --- |
| No failure | 247, 84, 66 ms | 202, 191, 107 ms |
| A service crashes | 4.4, 4.4, 4.4 s | 4.2, 4.4, 4.2 s |
| A root and warden crashes | 89.9 s | 4.1 s |
| They are told to stop | 92.6 s | 5.6 s |
| A new cluster's first policy | 90.3 s | 3.4 s |
| A service freezes | 88.3 s | 86.4 s |
| *All control nodes die: time to the first lapse* | 88.0 s | 79.6 s |

Reserves put one more commit into each fence. `FenceBenchmark --enforcers 2000 --changes 60 --no-faults` on a quiet machine of 32 cores, three runs each in turn:

| | c989eea8 | With reserves, and the savings below |
| --- | --- | --- |
| A tightening, p50 | 118, 113, 105 ms | 118, 113, 118 ms |
| Its p99 | 190, 182, 165 ms | 181, 181, 188 ms |
| Control nodes' CPU for each | 714, 669, 626 ms | 816, 759, 780 ms |
| Wardens' cores between changes | 0.90, 0.75, 0.77 | 0.72, 0.64, 0.68 |

The term went from 5 s to 4, since a dead warden's grants could else take 5.1 s.

## Proving a death

Only the last was built.

| Proof | Why not, or why |
| --- | --- |
| A reset, or a closed port | A firewall or proxy sends those for a living process. |
| A successor at the same address | Addresses move. |
| A neighbour finds no such process id under the same boot id | Clones of a virtual machine share a boot id, and containers do not see each other's processes. |
| Java's file lock | A process loses it when any of its code closes that file. |
| **`flock` on a file that is named after its own inode** | Only the process's end frees it, and a copy has the wrong name. |

A death is not enough: a commit that the dead process sent can still land, until its deadline. So a reserve is drawn on in slices of 4 s, and a witness waits that long.
My first plan was to cap deadlines in the JDBC guard. Slices do it in one place, and leave the kernel timer, `close` and every check as they were.

## What else needed the roots

The lease was not the only 5 s. SQL stopped after 4 s without its list of takeovers, and reads from peers after 2 s without their marks. Lengthening both would have made each restart of a database,
and each first send, wait 90 s. They ride on the reserve instead, and their changes are announced and heard. The price: behind a silent enforcer that keeps such a copy, those two now wait for its reserve.

A block waited 5 s for an audit that was not there, which did no harm while all else was refused too. It is now refused at once, and so is a call to the registry.

I first had the promise check excuse no stall in a blackout. The ads consumer then stood still for 60 and 65 s, and rightly: it must audit a forbidden record before it skips it.
The other 34 flows stalled for 7.6 s at most, in 340,327 transfers and 117 tightenings (`--faults blackouts --seed 1 --seconds 235 --rate 200`).

## Under the main job's traffic

`pmesh bench workloads/outage.json --rate 200 --scale 0.4 --warmup 40` kept every promise, with no needless block. It ran once, on a machine whose load reached 156, which spoilt its first half.

| Window | Allowed requests that completed | Tightening |
| --- | --- | --- |
| Before any fault | 72.6% | 1.7 s |
| All control nodes dead for 60 s, and their return | 92.4% | Asked for in the outage, and acknowledged only after the next one |
| All frozen for 60 s | 99.3% | 2.6 s, after the thaw |
| A service crashes | | 4.2 s, asked for 1 s later |
| A root restarts while another is dead | 99.9% | 11.1 s |

So the restarted roots fenced nothing in their first 30 s. The load is the likely cause, and that is not proved. Two earlier runs took 7 and 16 s.

## What is left

- A machine that restarts takes its wills along. One on a disk would prove nothing, as a clone of that disk looks the same. So the first tightening after a power cut waits a reserve.
- A control plane that is founded anew cannot know of an earlier one's reserves, and waiting for them is the 90 s above. Holders that meet it give theirs up.

## CPU at rest

The evening peak's 33 instances at 20 requests a second, in ms of CPU a second. One run of 30 s each, at load 35 to 80, so take them as rough. Each row adds to the one above.

| | Control nodes, without compilers | Services: lease threads | Their polls | Their looks for wills |
| --- | --- | --- | --- | --- |
| Reserves as first built | 252 | 139 | 19 | 47 |
| Neighbours take turns at wills; no polls for takeovers under a reserve | 204 | 120 | 2 | 4 |
| Half the renewals | 159 | 94 | 2 | 4 |

Of the second row's saving in control nodes, the wills' thread is 5. The compilers took 77 to 85 more, two minutes after the start. What is left is spread over about 100 small messages a second, in code that is still cold.
