# From a tenth of the fleet to three tenths

## The first question

At 40,000 requests a second, a tenth of the fleet [failed](a-tenth-with-pipelines.md#the-third-run) by refusals while hosts withheld a third of single machines, and an emit took 34 ms.
Calls now avoid slow instances, upserts share commits, and emits have a shorter path. One machine has neither that network's cost for a packet nor such neighbours.

So: does a tenth now hold 40,000 on about 200 cores, and what does an emit wait for there?

## The first run

At cd6c0c75, on 198 cores: three control nodes of 3, three brokers of 5, three shards with a primary of 8 and two standbys of 5, and 15 machines of services with 8.

| Requests a second, in this order | 40,000 | 46,000 | 52,000 | 40,000 |
| --- | --- | --- | --- | --- |
| Seconds | 62 | 18 | 14 | 22 |
| Completed | 99.05% | 99.74% | 99.19% | 99.99% |
| Median; p99, ms | 91; 835 | 109; 347 | 114; 573 | 67; 205 |
| An emit's median, ms | 39 | 48 | 49 | 29 |

It did not hold, and no promise was broken. The rate no longer collapses above the goal.

- **Nearly all of the first step's loss fell in three seconds,** while the host withheld 47% of a broker's machine. No write was held longer than 0.55 s. It was the gateways' admission that made 23,000 refusals of that.
  I first suspected standbys that had just removed 478 files of their log. They did so five times, and only that once did a loss follow.
- **An emit is one and a half times the broker's hold and a round trip,** since a producer has one request in flight. The hold is two rounds of the slowest follower. Five cores were too few for a broker.
- A machine's share was 205 KB, where it had been 1.3 MB, now that the first machine gathers the findings.

## The second question

Admission now refuses nothing for a store's hiccup, and the services' barriers cost less. With that, and brokers of 7 cores, does 40,000 hold?

## The second run

At 84bef7b5, on 198 cores again: brokers have 7 and standbys 4. A level 40,000 held for 124 s: 99.98% completed, with a p99 of 248 ms. That is narrow. The first minute alone had 274 ms, as services were still compiling,
and the second 214 with no failure. The host withheld 39% of one machine of services throughout. An emit took 24 ms. No promise was broken, and the largest share was 171 KB.

## The third question

Only a larger fleet can show what grows with it. Topics are now spread over all queues, so that each queue should see a tenth's producers. Backends, calls' connections and the control plane's work may still grow.
Do three tenths hold 120,000 on 600 cores, and what do the loss of the roots' leader, a broker and a primary cost at that rate?

## A lost attempt

The first attempt, at e794b426 on 596 cores, ended while the tables were loading, and cost 56 core-hours.

- **A primary stood aside for slow links,** while all its cores were busy with `COPY` on a host that withheld some. Links were judged by the kernels' handshakes, which we had thought that load cannot delay. On that network they cross a tunnel in user space.
- **The warehouse's 7,500 tables had not loaded after 190 s,** where 2,500 take 60. I should have loaded that shard on one machine first.

A busy machine now blames no link. PostgreSQL had compiled one trigger's function anew for each table, and those tables now load in 70 s on a busy machine. The question stands.

## A second lost attempt

At a56b26a0 the warehouse loaded in 104 s, and no primary stood aside. But two other shards were still loading when the warm-up began, and its upserts broke their `COPY`.
With ten shards, each has a few tables of over 4 million rows, and one core loaded each table. The first attempt had shown such a shard unfinished after 170 s, and I overlooked that behind its other fault.
This cost 81 core-hours. Large tables are now loaded in slices, on all cores.

## The third run

On 596 cores, with slices, every shard loaded within 137 s. The rate did not hold: of the requests of the 27 machines that reported, 81% completed in the first 30 s and 89% in the next 60.

- **Two primaries stood aside for slow links again,** though a busy machine was to blame none, and a third lost its term. Two standbys of 4 cores were then 95% busy, and a read's p99 was 3.6 s. So that rule is still wrong, and I had again saved cores on standbys.
- **Little else grew.** An emit took 23 ms, as on a tenth. Brokers were half idle, machines of services 30%, and a primary had up to 250 backends.
- Tightenings took 130 to 620 ms, and 3.9 s when the roots' leader was killed. What the three faults cost in traffic cannot be told from that loss.
- **There is no verdict on the promises.** The first machine now holds all findings. Its share was not fetched, and I gave the fleet back before I saw that. Nineteen other shares were missing too, at least some because my time limit ended their judges.
  The largest was 279 KB, with five windows.

The five fleets took 301 core-hours. Next: mend or remove the rule on links, and use copies of equal size.

## The fourth question

With the rule on links mended and copies of equal size, do three tenths hold 120,000, or else 90,000, and are the promises kept? What do the three faults then cost?
