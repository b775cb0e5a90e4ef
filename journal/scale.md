# Going to scale: 30, 200 and 999 machines

[scale-runs.md](scale-runs.md) has the figures. This is how they came about, newest first.

## From 30 to 999

Machines are paid for by the core, start-up included, so service machines got one core and
only control nodes, brokers and shards got more. All sizes used the same kinds.

### Was it needless to run without the optimizing compiler?

One machine of 32 cores spends about 3 ms on a request and the small ones over 20, so the compiler was the first suspect. Two guarded runs on the same 30:

| CPU seconds | Quick compiler, 45 s of warm-up | Both compilers, 135 s |
| --- | --- | --- |
| 30 s at 400 requests/s: services; compilers; all | 140; 28; 278 | 93; 78; 294 |
| 6 s at 1,200: services; compilers; all | 47; 4; 85 | 31; 19; 89 |
| p99 at 400; at 1,200 | 105 ms; 1.3% failed | 117 ms; 215 ms |

It takes a third off the services and gives a higher top rate, but after three and a half minutes the compilers still ate all that it saved. An
instance gets a few dozen calls a second. A fleet that runs for hours should have it; minutes of warm-up on 1,000 machines could not be paid for, so the default stayed, on
both sides. It does not explain a factor of seven either. Probably most of that is small batches and a wake-up for every message; that has no profile.

### The emit's wait tripled at 200 machines

The first run on 200 was clean, but its median request took 90 ms against 37 on 30. Reads and writes were as before, and an emit had gone from 13 to 39 ms.
A queue now had 66 partitions, not 11, and a follower flushes them one after another on two threads.

- With 8 network and 16 I/O threads, an emit took 126 ms at 6,000 requests/s, against 84 before. Raising the fetchers during that run to 4, 8 and 16 gave 83, 67 and 62.
- A fresh run with 8 fetchers was then *slower* than the first with 2: 53 against 39 ms. Everything else in it was a fifth dearer too, and the run
  before had been warming up as the fetchers rose. So neither comparison showed anything.
- What settled it was one run at 4,500 requests/s that went through four settings and back, 10 s each:

| Median emit, ms, out and back | All 14 partitions of a topic in use | Only 3 |
| --- | --- | --- |
| 2 fetchers | 81, 79 | 46, 43 |
| 8 fetchers | 51, 52 | 44, 42 |

Chosen (19ebb59): 8 fetchers when the brokers are on several hosts, for a third more of their CPU. Fewer partitions would gain a little more, but would leave
consumers idle and change the job to suit the result; that was a local patch and never committed. The brokers' flushes remain the first limit.

### The one run at full size

Adding 800 machines took 13 minutes and 330 core-hours, about 90 more than planned, and copying the programs 77 more. That left ten minutes, and so no baseline.

The first start, on 1,000, never got a policy. One machine had lost its links to the others, it happened to be the fifth root, and a first start waits for all roots. That is
by design, but every machine said only "applying the policy", and the cause came from the platform's own report. The second start left that machine out and had 3 roots: hence 999.

The partition was ordered for seconds 49 to 67. By the generators' failures it held from 64 to about 100: the platform takes up to half a minute to reach
so many machines. A slow recovery of the enforcers was the other explanation. It does not fit: the generators have no enforcer, yet those on the cut-off machines completed
nothing until second 98 while the others lost almost nothing, and then all 100 came back within three seconds. The price was the first two steps of the rate.

A guarded run on 30 with the same build, meant as the reference, was lost. One shard's machine began a minute late, probably while deleting earlier runs' tables, and its load
then failed under live traffic with "Ending write to copy failed". The cause beneath that message was not kept. So the reference is the earlier run on 30.

## The first 30

At the first attempt, only the first step of 30, 200 and 1,000 machines ran, because the machines were not to be had.
Requests for 35, 30, 12 and 13 were refused. A start of 3 then worked, and grew to 30 in additions of five or six; a request
for 22 more was refused, as was the one machine of six cores. At 35 a request for 7 was refused too. Everything had to be
two-core machines, and 30 of them held 600 to 900 requests a second. They brought out three bugs that one machine had hidden.

### A machine with nothing to judge

The first run on 8 machines worked unchanged. The first on 30 gave no result at all. With that many, control nodes and stores get
machines of their own, and such a machine has no instance to create the history folder. Its judge failed and it exited, taking its
control node along. The other 15 then waited for an audit that was gone. Rehearsals on loopback had too few hosts for that layout.
The folder is now always made, and a machine keeps its nodes up even when its own judging fails.

### Cutting off a tenth of the machines lost far more than a tenth

With 3 of 30 cut off for 20 s, 8,388 requests failed, of 12,000 sent in that time, and failures went on for 12 s after the heal.
That was the baseline, so the guard was not to blame. A killed process resets its connections, but a cut-off machine says
nothing. Round robin kept giving it its turn, and a request makes several calls. After the heal, TCP was deep in its backoff.

- Frequent pings were not built: gRPC's client will not ping more often than every 10 s, and a default server hangs up at that rate.
- Outlier detection was not built either. It needs a failure rate over an interval, and would count blocks and refusals.
- Chosen (422496a): `TCP_USER_TIMEOUT` of 3 s, which gRPC sets from the ping timeout even when pings are 10 minutes apart.

On one machine, with one of four instances cut off by nftables, failures fell from 629 over 26 s to 83 over 4 s. On the 30 they
fell to about 2,840, on both sides. The price is that a 3 s outage now ends the calls on that connection.
`SilentPeerTest` now covers it without root: a relay stops taking bytes, which the kernel times alike. Without the setting it fails.

### A fallback after a block was always cancelled

The first guarded run on 30 lost 5 requests while the policy leader was dead, and single ones here and there. The baseline lost none.
They seemed to follow the policy changes, so the first guess was a stale policy, and the second was the "no zone" refusals. Both were
wrong: the latter come only after the call has ended. Setting the causes of failure of several runs side by side left one, "Context was
cancelled without error", on the gateway's call to `feed`.

To report a block on the call's executor, the guard starts a dummy call in a cancelled context, and the application's callback ran
inside that context. Any call made from there was cancelled at once. The stand-in calls `feed` after its optional call to the ads, and
only when the audit's answer was the last of several to arrive did that callback make the call. So it took a slow audit to show. Fixed
in 7050c68, with a test that failed before. The next run lost no request outside the cut and the overload.

### What the runs could and could not say

- The baseline's own p99 was 128 ms and then 180 ms on the same machines, so the taxes of 1.08 and 0.87 say only that it is not large.
  CPU repeated well: 1.17 and 1.15.
- The second pair on 8 machines was much slower than the first on both sides, with one broker at 84%, and gave a tax of 2.07. A
  run on 27 other machines was under way during its guarded half. Whether that, the broker's host or its share of the leaders was the cause is not known.
- Three steps of the rate were too coarse to compare two sizes, so there are six. They are now too short: the baseline failed 750/s and
  passed 900/s in one run.
- 361 instances on 15 machines were meant to load the control plane with real enforcers. They did, but at under two requests a second
  each gateway was still cold after a minute, so that run's waits mean little.
- The brokers' cost, 10 ms of CPU a request at the base rate, was not attacked. It is the same on both sides.

## On one machine

The sections below are from before any of this, on one shared machine of 32 cores.

### Database connections grew with the square

The stand-in put every table on every shard, by member. Each of the 778 instances that touch a table would have held a pool
to each of 16 shards: 12,448 pools of up to 8 connections. This was found by reading the plan, not by a run.

- Routing each call to an instance near the row's shard only moves the fan-out to gRPC.
- A pooler in front of each shard is the usual answer, but it is another hop with its own certificates, on both sides.
- Chosen: a table spreads over 2 to 8 shards, and tables are dealt out. That makes 1,556 pools. The price is that the
  shards' load follows their tables', and that one table cannot use more than 8.

The first two were judged and not built.

### Loading 25,000 tables

One connection was still creating tables after 100 s, half of it waiting for the disk, with enrolment yet to come. With a
connection for each core, the whole load took 67 s at a higher machine load, and 54 s in a later run. That needed
`Enrolment.add`, which enrols named tables. The change broke `Enrolment.enrol` for existing tables, because a number cast
from text is read as a name. It was pushed with only the stand-in's tests run, and the stand-in enrols an empty database.
Someone trying the product as a new user found it within ten minutes.

### An acknowledgement is mostly compiling

With 25,000 tables a tightening took 0.5 to 7 s with only 28 enforcers. Results now give the commit's time apart from the
fence's. The commit was the larger part in 40 of 42 changes. On one thread, parsing the 3.2 MB text takes 170 to 245 ms of
CPU, approvals up to 50 and compressing 20. So more than half of the 500 ms goal is spent before any enforcer hears of
the change. Sending an edit instead of the whole text would remove that. It was not built; [what was](compiling-changes.md) keeps the whole text. On real machines the commit took
950 ms, and parsing only the changed stretches (427c192) later brought it to 250.

### 20,000 enforcers

The first run had all leases after 21.6 s, and then took seconds for each change. Its processes of 2,000 enforcers had hit
the limit of 20,000 open files: ten each, where five were expected. A warden had 15,365, where the sizing guide says 8,300.

The cause that the code suggests is the audit's hedge. A batch that is not stored within 250 ms also goes to the next
cell, up to three, and those connections stay. That is right for a record that a transfer waits for. But even an idle
enforcer reports counts, and its first report includes the handshakes. In a mass start every cell is slow, so every
enforcer ended up connected to nine wardens, at the worst moment.

| Counts go to another cell after | Load before | All leases after | Files open in a process |
| --- | --- | --- | --- |
| 250 ms | 35 | 21.6 s | 20,000 |
| 5 s (never committed) | 137 | 80 s | 20,000 |
| 60 s (commit 156416e) | 167 | none after 85 s; stopped | 12,500 to 16,300, still starting |

Five seconds was a wrong guess, since the cells were slow for longer than that. The last run proves nothing for the
change: it stalled before any lease, with the connections piled up on the roots, where enforcers discover the cells. Nor
do these runs clear the change of blame, as the load rose with each. It also failed `AuditCellTest`, which expects counts
to reach a second cell promptly. With no gain shown, it was removed, and the extra connections remain.

The stall is the other open problem. The random backoff after a slow handshake, from [fence.md](fence.md), did not prevent it.
The next things to try are a limit on handshakes under way at a control node, and seeding with the wardens, as the guide
advises and the benchmark does not. The second has since been done, along with
[fewer connections](audit-connections.md), and two further starts of 20,000 did not stall.

### A run that should not have been started

184 instances at 200 requests/s took the machine's load to 470, and slowed everyone's tests until it was stopped. It
gave one useful thing, a check of the plan's arithmetic: 3,161 connections to services, with the generator's, where the
plan allows 3,232 between services. Channels connect on first use.
