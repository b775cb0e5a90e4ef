# Building the fence

The rules are in [docs/fence.md](../docs/fence.md), and the roots' side in [rule-7.md](rule-7.md). Times here were taken
on the shared 32-core development machine at the load given, unless they say otherwise.

## One protocol, two levels

`Holder` and `Grantor` are each written once. A root is a grantor, an enforcer a holder, and a warden is both, joined by
two facts: its offer is what is left of its own lease, and its report is its own `clear`. Every request carries the
holder's whole state, so that none of them matters if it is lost, repeated or late.

A grantor files grants by floor, not by holder. Whether it is clear is then a look at the lowest floor's oldest entry,
however many holders there are, and rule 2 follows from the shape of the table.

After an outage, enforcers could find out by asking often, which is the most load at the worst time. Instead a warden
remembers the last request of those it could give little to, and answers it again when it has more. That is safe because
a grant is counted from its request.

The fence itself keeps no state. Any root can follow any version by asking the others whether they are clear, so an
`apply` carries on when its root dies.

## What went wrong

**A mass start collapsed.** The first link gave up on a warden that had not answered within a fifth of a term, and
dialled another. With 2,000 enforcers starting at once, handshakes delayed renewals, and each delayed renewal became a
new handshake. One process of 200 enforcers got to 102 leases, fell back to none, and logged 1,330 redials. All had
leases after 88 s, with the machine's load at 158.

No timeout on replies can tell a slow warden from a dead network, but the kernel can: a busy or frozen process still has
its packets acknowledged. Lines now end early only by `TCP_USER_TIMEOUT`. A line is given up only while another serves;
if neither does, both stay, and a third tries other cells ever less often. The same start then took 10.7 s, at load 49.

That is not the whole story. Three later starts of 2,000 took 9 to 21 s at loads of 63 to 90, but one took 77 s at load
161, and another was stopped after 85 s at load 171. The suspect is Netty's 10 s limit on a handshake: once a node has more than it can
finish in that time, it finishes none. Enforcers now wait a random 0 to 32 s after an attempt that fails slowly. An
attempt to prove that, with everything pinned to three cores of a machine at load 240, showed nothing: with and without
the change, the start had not finished after 150 s. One unpinned start with it took 47 s at load 104.

**Waiting was expensive.** While all nodes were down, each attempt to connect made a new channel and with it a TLS
context. On one machine with 2,000 enforcers, restarted roots took over ten seconds to log their first line. Channels are
now kept between attempts.

**Every apply took 600 ms.** The median was 605, 609 and 601 ms in three runs of 2,000 enforcers, and the busy machine
got the blame, along with the cost of a message. Then 20 enforcers at twice the load gave 614 ms. Ratis's commit-index
entries had been turned off as useless to servers that never resume from disk. They are also what tells followers of a
commit, who otherwise wait for a heartbeat, and an apply waited for that twice. With them on, the same 20 enforcers gave
179 ms, at load 157.

**A stale directory.** The test of cell retirement failed because a lagging node still listed the retired cell. The same
lag could have hidden a new cell from an audit query, which would then have claimed to be complete. Readers now get the
directory through Raft, and fall back only when the roots can commit nothing.

**A seal that sealed nothing.** A retiring cell first refused appends by changing the call's final status. Reading the
audit client showed that it counts the reply message, which comes earlier. The message is now withheld, and a test
appends to a sealed cell.

**`apply` failed when its root stopped.** The independent promise check saw `CANCELLED` on five of about six graceful
stops. The client only failed over on `UNAVAILABLE`. It now repeats the request, under the same id, at another root.

**One change in some dozens took 1.3 s.** The p99 had been 1.2 to 2.4 s in every run, and the busy machine got the blame
again. On a quiet one it was still 1,274 ms against a median of 103. Runs with other terms gave it away: 682 ms at 2 s,
1,326 at 5 s and 1,895 at 10 s, so the fence was waiting for a renewal. An enforcer that gets a version from one warden
reports it to both. If it then renews at the other before that one has the version, the new grant was recorded with the old
floor, and nothing raised it until the next renewal. A grant is now recorded with the floor that its holder has reported
(2a7cf20), which is what a duplicate of the report would do. The p99 fell to 205 ms. The simulation could not see this,
since it is slow and not unsafe. With 25,000 tables the two slowest of 100 changes still took 1.3 s: see
[large-policy-fences.md](large-policy-fences.md).

## Wardens, or leases straight from the roots

Both were built. Commit e944cab has the direct variant, as `FenceBenchmark --direct`; an earlier one is in 55d8a5d. They ran
side by side on 16 cores each of a quiet machine, with 2,000 enforcers, 100 changes, and `Grantor` and `LeaseEndpoint` as
of 2a7cf20:

| | Through one cell | Straight from three roots |
| --- | --- | --- |
| A tightening: p50, p99 | 110, 205 ms | 119, 229 ms |
| Mass start | 12.9 s | 16.1 s |
| Cores between changes: roots, wardens | 0.12, 0.78 | 0.66, 0.21 |
| Connections of an enforcer | 2.0 | 6.0: three for leases, three for the audit |

The hop that going direct saves is lost in sending each change three times where wardens send it twice, and the CPU is the
same. So speed does not decide, and growth does. With 20,000 enforcers behind wardens the roots used 0.11 cores, as with
2,000. Direct, each root would hold 20,000 connections in the process that runs Raft, and more roots would make it worse; that
was not run. Wardens cost one thing: when one dies, the next fence waits for its grants, 4.0 to 4.7 s at the default term.

Before the fix above, the direct variant did not finish its 120 changes in the time allowed. An earlier comparison had
measured 1.1 s a change for it, and that was very likely this bug and not the design.

## The term

[scale-runs.md](scale-runs.md#the-control-plane) has the three terms side by side, with 2,000 enforcers. A healthy fence
does not depend on the term, and one that waits for a frozen holder takes just under a term. The wardens' CPU was 1.8, 1.0
and 0.7 cores at 2, 5 and 10 s. No lease lapsed in the steady part of any, or when a root and a warden were killed.

So 2 s would work, at nearly twice the CPU. The default stays at 5 s because the outage that traffic survives depends on the
term: about 1.3 s at a 2 s term, which a long collection pause or a few lost packets can use up. Ten seconds saves little.

Renewals now wait for the grantor's next 20 ms tick, to save two thread wake-ups each. Wardens went from 1.12 to 0.78 cores
with 2,000 enforcers, and from 10.4 to 9.0 with 20,000, in one run each.

After all control nodes had been frozen for two terms, 2,000 enforcers had leases again in 0.83 and 0.91 s. After 10 s of
dropped packets, 20 enforcers had them in 0.7 to 1.4 s.

A cold restart misses the 2 s goal if that counts from the start of the processes. On small VMs the first call came 2.8 and
3.1 s after that, and at most 0.2 s after all nodes listened. A node loads 8,000 classes on the way. With three nodes on
four busy cores, a class-data archive brought the roots' pledge from 3.9 and 5.2 s to 2.7 and 2.2 s. Java 17 writes one only
at an orderly exit, so it is advice in the manual and not a default. Initialising Netty and Ratis on parallel threads was
considered, and left out for fear of a rare deadlock between class initialisers.

[cold-restart.md](cold-restart.md) takes that up again. Compiling a large policy is in [compiling-changes.md](compiling-changes.md).
