# Overload

## The problem

At ten times its capacity the stand-in completed under a third of that capacity. Its entry services had a limit of their own, which no user could have. That limit doubled with each round of timely answers and fell by a tenth with each slow one, so it swung between 24 and 1,024.

## The rule

`Admission` uses Little's law: calls under way are the rate of answers times their wait. So it gives as many places as calls were answered in a quarter of a deadline.
If the processor is the limit, that sets the wait in one step. If it is not, the places grow by themselves, as each is used several times in that span.

It applies only to methods whose every answer has become slow, and those share their places. With places for each method, the quickest kind of request would take the whole processor, and the count of completed requests would flatter.

A refusal over the network costs both ends about a tenth of a request, so at ten times the capacity refusals alone would take most of it. The caller therefore applies the same rule, and there a refusal is a few objects.

## What failed

- **Places for calls that hang.** After an overload, a store that hangs half of a kind's calls kept that kind at the least limit. I let each such call earn its place back. In the simulation half of all calls were still refused 20 s later:
  the hanging calls fill all places at once, and the rate is forgotten before they end. Now a kind stops being limited when the calls that do end are quick.
- **A throttle in each channel,** which sent twice as many calls as got in. It passed the simulation, and failed on real processes in the three forms below. At 35,000 a second on four cores, two gateways completed 700 and then 1,800 a second with it, and 5,160 with the caller's `Admission`.
  A share of the calls is no bound on how many are open when answers are late. The commit "Try a throttle that a pause does not open" has its last form.
- **Failing unsent calls in gRPC's balancer.** By then gRPC has made a call, a stream and a timer. The generator fell 1.7 s behind, sent each request with no time left, and 170 a second completed of a capacity of 3,600.
  The commit "Shed overload, and route calls away from slow instances" has that. An interceptor then failed them first, and a generator that stays behind for a second gives up what is 0.2 s overdue. That was not yet the cure: a later run completed 400 a second.
- **Counting each call that was sent as one that got in,** until its refusal came. After a collection's pause, the generator then sent all 10,000 overdue requests, which made the next pause longer. Counting an open call as a half was not enough.
- **Counting any answer as a sign of room.** A handler that finds its call late fails it at once, so a server full of late calls looked quick, and refused nothing.
- **Acting at once on any slowness.** On a tenth of the fleet, a broker was slow for 2 s and 23,000 requests were refused. A few more were refused in each of the next ten seconds, as the commonest request takes nearly a quarter of its deadline there when all is well.
  Now only a doubled rate makes it act at once, and a limit that refuses under a tenth of the calls ends.

## Results

Single runs on a shared machine, in requests a second. Where a figure is above the capacity, that is because a saturated service batches more.

| Run | Capacity | Completed in the surge | All complete again after |
| --- | --- | --- | --- |
| The evening peak on 11 instances, guarded, 12 cores, at 3 times; two runs, with the throttle | About 3,500 | 3,900; 4,500 | 1 s |
| The same with the caller's `Admission`, at 10,500; at 35,000 | All of 4,330 within their deadline | 3,550; 4,140 | 1 s |
| Two plain gateways that only compute, 4 cores, at 35,000 | Over 3,500 | 5,160 | 1 s |

## A restart of all services

Fifteen instances were killed for 1 s on 12 cores, at 200 requests a second, once on each side. The baseline lost 11.5 s of traffic, and the mesh 40. **The goal of 5 s more is missed.**

Both runs had one fix: gRPC's pauses between tries grow to two minutes, and a channel now keeps them under 2 s. The rest is the processor. A guarded instance took 14 to 23 CPU seconds for its start and a short, light run.
Of those, 53% were the two JIT compilers, 15% the loading of classes, and 9% the agent's weaving, partly within that loading. Closing the gap would need classes that are woven and archived ahead of time, which was not built.
