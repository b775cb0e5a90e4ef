# What a small audit batch costs

**Problem.** Control nodes took 0.84 of the 3.35 cores that enforcement added to the main job, and the enforcers' audit
threads 0.27. An enforcer also had five or six connections where two were the goal, and ten after a mass start.

A warden's log from a run of the main job showed why batching had not helped. Of 7,168 gaps between one enforcer's
batches, 6,247 were over 20 ms, and outside the one batch consumer nearly every batch held a single record. Waiting a few
milliseconds for company would add latency and save nothing. The cost had to come off each message.

## Streams

Each batch was three unary calls, and each call passed through a thread pool at the warden. Now there is one stream to
each warden, handled on its event loop (6c2f4a6). With 30 enforcers and 700 single blocks a second, on a busy machine,
leaving out the JIT's threads:

| Cores | Unary calls, two runs | Streams, one run |
| --- | --- | --- |
| Enforcers' audit, lease and network threads | 1.62, 1.73 | 1.06 |
| Wardens | 2.16, 2.14 | 1.60 |

I had expected a factor of three. What is left has a flat profile, in which the largest entries are the kernel's task
switch and the disk's doorbell: each message wakes a thread whose caches are cold. Only fewer messages would help.

- **Two wardens, with the third as a hedge** would save up to a third. It gives up the quorum's indifference to a slow
  disk, and leaves each record on two disks until repair. Weighed, and not built.
- **Idle chatter** was a tenth of a core or more. Settled roots now probe every 2 s in place of 250 ms, and a root that
  restarts wakes the others. Repair sweeps twice a second in place of four times.

## Sharing the lease connections

Leases were kept off the audit's connections so that a storm could not starve them. A bound does the same: batches of up
to 12 KB share them, with 128 KB unanswered at most, and larger ones go apart. The audit's connections had been pinned to
a warden's certificate so that two answers mean two disks. A batch now names its warden, and any other refuses it.

An enforcer that only reports counts has 2.01 connections. One that writes records has three, on purpose: with only two,
the death of a warden would put a TLS handshake in front of the next block, at two thirds of the cell's enforcers at once.

Counts had caused the tripling in a mass start, and the earlier attempt to stop that used a timer ([scale.md](scale.md)).
They now go only where a lease line has answered. Records did the same next: 20,000 enforcers blocking 1,000 times a second
while they started ended with 6.86 connections each. So for its first two minutes an enforcer keeps records to its own cell.
The next run had 3.71, and started in 59 s where that one had taken 86; it also had cheaper renewals.

## Fewer reports

Reports took 1.2 GB an hour at each warden for 1,800 enforcers. A warden now gives each reporter its next turn, 25 ms
after the turn before and at most 30 s away. A small fleet never waits, and nothing needs to know the fleet's size. With 2,000
enforcers of 20 flows each, half of the earlier figure's 40, a warden now stores 0.12 GB an hour. Dropping
old reports in favour of their sums would save more, and is still not built.

## The sync

A warden's profile at 700 single blocks a second is still flat: half in the event loops, and a third in the thread that writes.
Two changes to that thread were built together (a75fb36).

- **Zeros ahead of the log's end**, so that most syncs do not change the file's length. One record alone went from 1.60 to 1.33
  and 1.36 ms, side by side on one disk. Kept. The old reader stops at a length of zero, so the format is the same.
- **Different writers share a sync every 4 ms.** At 400 records a second, side by side on a busy machine, a warden went from 0.41 to
  0.36 cores without its compilers. That is under 1% of the main job's CPU, and the wait falls on the slowest kind of request. Removed in 3e204cf.
