# A lone audit record: frames, and a spare warden

**Problem.** The audit was the largest thing that the mesh adds to a request. Nearly every batch holds one record
([audit-connections.md](audit-connections.md)), and one record took three gRPC messages each way, three syncs and over 20 context switches.
The goal was a quarter of its CPU.

**Roofline.** Two disks need two syncs, two messages out and two back. That is about 8 switches: a wake-up and two waits for the disk
at each warden, and a wake-up for each reply. In the profile of the new path, the kernel and TLS are about 60% of the time on both sides.
So with free Java the record would cost about 0.3 of what it did, on these virtual machines.

## How it was measured

`audit.RecordCost` has 30 writers and three warden processes, and counts CPU and switches by thread, without the compilers. Run one after
another, a cheaper variant sometimes came out dearer, since the hosts drifted more than the variants differed. So the
variants ran *side by side* on one 8-core machine, at 400 records a second each. The machines were slow and shared: only ratios mean anything.

| Variant | CPU, of the old path's beside it | Switches |
| --- | --- | --- |
| gRPC to three wardens, 2.6 to 3.5 ms | 1 | 26 to 27 |
| Frames to three | 0.64, 0.66, 0.65 | 14 to 14.5 |
| Frames to the two that were quickest last time, hedged at twice the first answer's time | 0.61 | 12.2 |
| Hedged at three times, repair's peers in turn, free space read every 100 ms | 0.54 | 11.4 |
| **And all writers spare the same warden** (kept) | 0.48, 0.52, 0.45 | 10.7 to 11.3 |

**The goal is missed**: it is a half, and about 1.6 times the floor. What is left is flat, with cold caches: parsing a batch, the largest piece of our own, is 6% of a warden's thread.

## Frames

A node has one port, and a second would have changed every firewall. So writers ask for another protocol by ALPN, and a handler takes
the connection from gRPC after the handshake. That uses gRPC's internal negotiator interface, on the server only, where we choose the version.
The connection then moves to the event loop that writes the log, so one thread reads, syncs and answers. Handshakes and leases stay on other threads.

The writer has one loop that encodes, writes and reads, so a caller never touches a socket. Two hand-offs remain:

| Hand-off | Without it | Why it stays |
| --- | --- | --- |
| The loop passes results to another thread | 0.96 of the CPU, and one switch fewer (a throw-away switch, one run) | `declassifyAsync(...).thenApply(...)` runs the application's code. If that met a block on the loop, it would wait for the loop, and the process's audit would stop for good. |
| The caller wakes the loop | Not built; about as much again, by the profile | It needs our own driver for `SSLEngine` and a selector in place of Netty's. |

The first version opened its three connections with the first record. That is three more handshakes for each enforcer, just when a fleet starts
or reconnects. Small batches now go beside the leases, as they used to, until the connections are open, 5 to 10 s later.

## The third copy

The plan was for each writer to send its third copies in batches. But a writer has about 20 records a second, so a batch of 100 ms holds
two. Repair already copies *all* writers' records twice a second with one sync, so the third copy is simply left to it.

I expected a third of the cost to go, and the first version saved 5%. Three things ate the rest. On a noisy host many second answers came late
enough to be hedged. Each warden lacked a third of the records, and fetched each from both peers at once. And writers drifted to different pairs, so all three
wardens synced for few records. With one spare for all, one warden fetches, and the other two share more syncs.

At 4,000 records a second the whole cost fell from 1,050 to 495 µs, and from 17 switches to 7 (one run each, in turn). Storms did not suffer from the
single thread: 2.13M blocks a second against 1.94M on 8 cores, and 1.40M with 10 ms syncs.

**What sparing costs.** When one of the pair freezes, each writer's next batch waits for the hedge: about four syncs in place of one. Sending to all three does not
notice. Side by side on an overloaded host, one run each, with the p99 in ms of the two seconds after each fault:

| | No fault | First warden frozen | Second | Third | One killed |
| --- | --- | --- | --- | --- | --- |
| gRPC to three | 39 | 42 | 74 | 55 | 68 |
| Frames to three | 31 | 147 | 43 | 46 | 62 |
| Frames to two | 36 | 94 | 102 | 54 | 80 |
| The same three, with 10 ms added to each sync | 57, 53, 61 | 105, 65, 135 | 104, 411, 155 | 60, 55, 59 | 73, 57, 92 |

On a quiet host, where every request waited for a record, freezing one of the pair took that second's p99 from 2.1 to 3.0 ms to 4.2 to 5.7 ms. That is over the goal
of 1.5 times, but it is 3 ms, once, and for the few requests that are audited. A quarter of the audit's CPU, always, is worth more.

**Durability.** A confirmed record is on two disks, as before. It reaches the third after up to half a second, where it took a millisecond. So two
disks of a cell must be lost for good within that time to lose one.

## Blocks that come together

A consumer's first block woke the writer, which then raced the screening of the rest. The screening now gathers its blocks and sends them once.
Only those calls are held back, and any other record takes them along, so no wait can depend on a flush that has not come. Its gain was not measured by itself.

A writer has two places for small batches, and allowed a third after 3 ms only if another record happened to arrive. With 10 ms syncs a request's
third block waited for its first to be stored. A timer now sends it. Blocks that a program meets one after another still wait one after another, since each must be
durable before the program learns of it.
