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

## The fourth run

Just after d5d09f96, on 689 cores: all 30 copies have 8, and control nodes 6. A level 120,000 for 150 s. All 88 machines reported, and no promise was broken.
The rate did not hold: 90.5% completed in the first 30 s and 92.0% in the next 60. The consumers ended 19 million events behind.

- **Equal copies were not the answer.** I had taken the small standbys for the cause of the third run's loss. With large ones, it fell only from 11% to 8%.
- **Two primaries were replaced again,** 8 s apart in the warm-up, with no fault injected. I kept only the end of each log, which clients' errors had filled, so I cannot say whether they stood aside or lost their terms.
  The mended rule on links is therefore neither shown right nor wrong at this rate.
- **One broker slowed its whole queue.** Its host withheld over half of its machine throughout. That queue held a write for 50 ms, and two brokers of the others for 15 and 19. An emit's median doubled to 46 ms.
- **Reads of `beliefs` and `profile_cards` were nearly all of SQL's timeouts.** Primaries were 20 to 35% idle.
- **The killed primary's shard had only two whole copies.** Its first primary was still rewinding after 157 s. The shard rightly chose nobody until the killed one was back, 14.5 s later. The other replaced primary took 202 s to catch up.
- Judging took up to 67 s, so a linger of a minute was too short. A long one was paid for in full. Machines now leave as soon as the first has everybody's findings.

## The fifth run

If 120,000 fails, what holds? At 6e2309ca on new machines of the same sizes: a minute each of 60,000, 75,000 and 90,000, then the three faults at 90,000, and again at 60,000. [The figures](#the-fourth-and-fifth-runs-figures) are below.
**75,000 held,** with a p99 of 196 ms. At 90,000, 99.8% completed, with a p99 of 604. No promise was broken, no backlog was left, and no primary was replaced unasked.

- **These hosts withheld 9 to 11% of all cores,** where the fourth run's withheld 4%. One machine of services lost half throughout, and 75,000 held in spite of it.
- **A slow primary is the likely limit.** At 90,000 one lost 33% to its host, and the p99 of reads rose from 40 to 396 ms, while that of emits barely moved. The shares do not tell shards apart, so this is not proved.
- **The roots' leader and a broker cost next to nothing:** 402 and 1,676 requests at 90,000, and 1,868 and 2,965 at 60,000. These are upper bounds. The third is mostly the tail of the primary's loss before it, and the broker's came after its return.
- **A primary cost 0.4 s of traffic at 60,000, and 4.5 s at 90,000.** They were of different shards. The elections took 0.5 and 0.8 s, so the cost lies after them.
  The second new primary had up to 670 more connections than as a standby, where the old one had had 160. Its machine was 6 to 19% idle, and its host withheld a quarter and later 40%.
  I suspect that clients whose statements are late reconnect, and so keep it busy. That was not tested. Half a percent or more still failed after the rate had dropped to 60,000, until 55 s after the kill.
- **That old primary did not come back** before the run ended: [rewind-outlasts-log](bugs/rewind-outlasts-log.md). The one killed at 60,000 caught up 31 s after its restart, half of that with no load.
- The largest share was 389 KB, for 372 s and five windows.

The two fleets took 144 and 194 core-hours. What was left could not pay for a third, and the whole fleet would need over three times as much for one run.
Next, on one machine: a failover onto a standby that is nearly full, a rewind under heavy writes, and a broker that runs at half speed.

## The sixth question

The fourth and fifth runs' counters say more than I had read from them. Primaries were 60 to 74% busy, and their standbys about 10%.
Nearly all timeouts were of two tables that share a shard. At 60,000 requests a second its primary already took in 65,000 segments a second, and it was about as busy then as at 90,000. So it pays for packets and wake-ups, and hardly for rows.

Two changes follow. Shards can share machines in a ring, so that the same cores hold nearly three times as many primaries. And [reads that wait for a lagging server go together](pipelined-sql.md#reads-that-go-together).
One machine cannot show what either is worth where a packet costs so much.

First, on a tenth of 241 cores: does a machine with one primary and two standbys stay under half busy at 40,000, and does it survive taking over a second primary? If so, do three tenths hold 120,000 on the same 689 cores as before, and what do the three faults cost?

## The sixth run

**The tenth** had nine shards on nine machines. It completed all of 40,000 a second for 48 s, with a p99 of 193 ms. The databases' machines were at most 48% busy, and a read's p99 stayed under 30 ms in every window.

The brokers were the trouble. One lost a third to a half of its time to its host, and stood aside and came back again and again. The step of 35,000 had a p99 of 401 ms, and 8,900 requests failed just before it.
Then another broker was killed, when the starved one had been aside for 90 s. Appends failed for 2 s while it caught up, and it was then the only follower. Most requests failed for 5 s, and some for 30.
That is 8 s of traffic, with the kill of a primary that cannot be told from it. It is the price of standing aside, and is not mended.

**Three tenths** ran at 9a78c054 on 689 cores: three control nodes of 6, nine brokers of 7, and 26 machines of databases and 50 of services with 8. **120,000 held,** narrowly, for one minute. [The tables](#the-sixth-runs-figures) are below.

- **A slow primary no longer set the rate.** Hosts withheld 9% of all cores, 41% of one machine of databases and 52% of one of services. A read's p99 was 33 ms, where the fourth run had 813.
- **No primary was replaced unasked.** The killed one's standby took over in 0.5 s, but requests failed for 9 s, at first 8% of all. Why that takes so long was not found. The old primary had caught up 15 s after its restart.
- Nearly all failures at 105,000 and 120,000 fell in one second each, for no known cause.
- **Each change's own gain is not measured.** The run had the ring, shared reads, brokers that stand aside, keepers that keep a busy primary, cheaper barriers, and four more machines of services.
- The largest share was 383 KB, against a goal of 200. No whole machine of the ring was lost, only single processes.

Not tried: reading from standbys always, and a cheaper guarded write. The counters showed packets as the cost, which the first would add to and the second not touch. The two fleets took 42 and 164 core-hours.

## The sixth run's figures

It had 540 instances, 7,500 tables, 3 queues, 26 shards and a tightening every 6 s.

| Requests a second, a minute each, in one run at 9a78c054 | 90,000 | 105,000 | 120,000 |
| --- | --- | --- | --- |
| Completed within their deadline | all but 14 | 99.96% | 99.96% |
| Wait, ms: median; p99 | 59; 207 | 66; 234 | 71; 236 |
| p99 of an emit; a read; a write, ms | 80; 34; 46 | 103; 30; 47 | 116; 33; 61 |
| CPU a request, µs | 3,019 | 2,648 | 2,366 |

No promise was broken in 876 million cases, and no backlog was left. The margin is narrow, and most of a request's wait is two emits in a row.

In that run, 42 tightenings took 165 ms at the median, against a goal of 250. One just after the roots' leader was killed took 1.9 s, and the slowest other 565 ms.

| Killed once, at 120,000 a second | Traffic lost | Requests' p99 in the next 17 to 40 s |
| --- | --- | --- |
| The roots' leader | 37 requests | 311 ms |
| A broker | 0.01 s | 441 ms |
| A primary | 0.5 s | over 1% failed |

On a tenth of the fleet, a broker was killed while a second stood aside as starved. That cost up to 8 s of traffic.
[Older code](#earlier-faults-on-a-tenth) met each of seven faults ten times, and lost at most 2.1 s.

## The fourth and fifth runs' figures

| Requests a second | 60,000 | 75,000 | 90,000 | 120,000 |
| --- | --- | --- | --- | --- |
| Completed within their deadline | all | all but 2 | 99.8% | 92.0% |
| Wait, ms: median; p99 | 52; 189 | 56; 196 | 75; 604 | 184; failed |
| p99 wait of an emit; a read; a write, ms | 96; 26; 39 | 85; 40; 50 | 100; 396; 361 | 239; 813; 868 |
| CPU a completed request, µs | 3,470 | 3,007 | 2,652 | 2,175 |

## Earlier faults on a tenth

This was before the last fixes of 0.2.0. Each fault below came ten times in one run at a level 22,000 requests a second. No promise was broken.

| Fault | Traffic lost: median | Worst | Goal |
| --- | --- | --- | --- |
| A broker is killed | 0.01 s | 0.7 s | 0.5 s |
| It returns | 0.03 s | 1.8 s | none |
| A broker is frozen for 4 s, and wakes | 0.6 s | 2.1 s | 1 s |
| The roots' leader is killed | 3 requests | 1.3 s | none |
| A warden is frozen for 3 s | none | 1.0 s | none |
| Nine instances are killed | 0.01 s | 0.7 s | |
| They return | none | 2.1 s | none |

The faults were 5 to 16 s apart, so a figure can hold what the one before left. Most of the worst fell in one span of 50 s in which a fifth of all requests failed, for no known cause.
