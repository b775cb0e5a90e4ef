# The Tidewell stand-in

The stand-in has to do three things at once: load the mesh as a real system would, give a baseline that differs in
nothing else, and let a checker say what really flowed without believing any label.

## One interface between the two sides

Everything that differs sits behind `Platform`: how a server, channel, producer, consumer, pool and sink are made, and
what a unit of work is. Threads, batching, retries, timeouts and the recorder are one piece of code above it. The one
loop that exists twice is the consumer's, since the guarded one belongs to the adapter. When the adapter was changed to
keep only one commit in flight, because more queued behind the broker's flushes, the baseline's got the same change.

The interpreter holds no thread while a step waits. A thread for each step would have been simpler, but its context
switches would have been added to both sides and would have made the mesh look cheaper than it is. That was a
judgement; the blocking version was not built.

## Draws that can be replayed

Each draw is a hash of the request's seed and the step's place in its tree, never the next value of a shared generator.
That gave three things.

- **Loading.** Each database's machine replays the schedule and loads only the rows that it can touch. The trap was
  consumers: which event starts a batch depends on timing. So a batch takes its seed from the request behind its first
  event, and the replay treats every event as a possible first. For `each` steps even that was too little, because one
  event decides whether the step runs and the others supply the keys.
- **Needless blocks.** A process whose read or reply is blocked never sees the payload, so it cannot record why the
  block was right. Joining all machines' histories by request would not scale. Instead a block names its request, and
  the judge replays that request and asks the stores what its rows came from. This is lenient in one way: it counts
  steps that the block cut off, and what the rows held at the end of the run.
- **Many machines** need no coordinator. Placement and victims follow from the files. The one thing that only a single
  machine knows, when each policy change was acknowledged, goes through the control plane's registry as data.

A row's true provenance is a bit string in the row, joined in by the same statement that writes it. Keeping only the
last writer's would have made every block caused by an older label look needless.

## Faults

The first plan was netem for delay. The kernel here has neither netem nor nfqueue, but it has TUN and policy routing,
so marked packets are routed through a device that the run writes back to later. All processes share loopback, so each
runs under its own group id, and that marks its connections. Stepping the clock or slowing the disk of the whole machine
was out of the question, hence a preloaded library. A power loss shuts the victim's own ext4 down without a flush.

Bugs that the first runs found:

- The rule that marked connections mixed two nftables types. No partition was injected, and the run looked fine. It
  was noticed because no progress line came at that second. The result's `not_injected` exists for this.
- The first real power loss on a database left its `postgresql.conf` empty. `PostgresNode` synced none of the files that
  it wrote itself, among them `standby.signal`, without which a standby would have come back as a primary. It now does.
- After a power loss of all three roots, traffic stayed down for 24 s, which looked like a slow cold start. The logs
  showed the roots serving within 2 s of the last one's start. On a busy disk the remount had taken up to 12 s, and
  the next fault then took a root down again. Each fault now reports when it really ended.
- The run's own process was started like any node, told that it had four cores. It then chose its children's options
  from that, and all of them ran without the optimizing compiler. A list of threads by CPU showed no C2 thread at all.

With all of that mended, `faults.json` (300 s, 40 requests/s, 99,110 transfers judged) showed no violation. It had 1,315
needless blocks. The examples shown came just after both shards were restored from an older backup, which puts their rows
under high-water labels.

## Overload

The mesh bounds its own queues, but a service that takes every request still misses every deadline. A fixed limit on
requests under way would suit only one machine, so the entry's limit shrinks when answers take over half their deadline.
`overload.json` ran once, at `--rate 200` on 8 cores of a machine busy with other work (load average over 100), so
the real capacity was below even the quiet phase's 100 a second. At 600 a second, 10,687 requests were refused at the door,
78 were late and 1,223 completed. No step failed for want of a lease, a tightening was fenced in 3.2 s, and there was no
violation. From ten seconds after the peak, 96% completed. It has not been run at exactly three times a measured capacity.

## 25,000 tables

The first load ended with a `CHECKPOINT`, to keep its flushes out of the run. That syncs each table's files one by one,
and the whole load took 155 s on a busy disk. It now ends with one synchronous commit. Without the checkpoint, and in
memory, so not comparable, it took 69 s.

## A wrong alarm

A test found 78,807 arrivals where 80,080 were expected, 4.5 standard deviations out. Over 400 other seeds the same count
had a mean of -0.05 and a spread of 0.99 standard deviations, so the generator was right and that seed is a freak. The
test kept its tolerance, and splits the load over ten generators instead of three.

## Two cores

Twelve cold JVMs on two cores spend most of the demo interpreting and compiling. At 40 requests/s a third were refused,
and at 15 about 3%, with the machine busy with other builds both times. The demo runs at 15, with a 5 s deadline. Its
waits say nothing about the mesh.

## Every workload in the checks

`faults.json` had stopped starting, because a database's log was a link to a file that did not exist yet, and nothing ran it. `workloads/check` now runs all
eight files. `faults.json` keeps its full 300 s, since squeezing it would put one bad disk on top of another.

It failed twice on a machine with a load of 130 to 150 on 32 cores. The first time, a service's first lease lapsed before the stand-in had read the policy; it
now waits. The second time every promise held, but the control plane gave no lease from the restore of a root at second 140 to the end. The likely cause, not proven,
is that the root wiped at second 119 had not caught up by then, which is two bad disks at once and needs an admin. At a load of about 55 it passed.
