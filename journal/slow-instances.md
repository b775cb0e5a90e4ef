# Slow instances

## The problem

At 40,000 requests a second, a tenth of the fleet refused 12,078 in a minute. Each machine's share showed that all of them came from one generator, on the machine whose host withheld 36% of its time.
That generator had three idle spares. It never used them, for two reasons:

- An instance was passed over if it had twice as many calls open as the others. The four gateways of that machine were equally slow, so none stood out.
- A gateway's refusal counted as a quick answer.

## The options

| Signal | Catch | Built |
| --- | --- | --- |
| Open calls | A spare has none, whether it is quick or not | Before |
| The server reports its event loop's lag | Misses a slow link or broker, needs our server at the other end, and adds a trailer to each reply | No |
| Empty probes | By arithmetic, a tenth more calls at four a second on each connection | No |
| How long real calls take | Kinds of request differ tenfold, and a spare has no calls to time | Yes |

Each instance has a mean of the logarithms of its last 32 times. With kinds that differ as Tidewell's do, that wanders by about 9%, so the threshold is 1.4 times the fastest. A spare gets one real call every 5 s.
If a shared store gets slow, a spare looks fast for a few dozen calls, and then no more. A failure never counts as quicker than the usual success.

One random draw decides for all the instances that a call asks. With a draw for each, four slow gateways that each declined half of their turns would have passed on only one call in 16.

## Results

In `TurnsTest`'s simulation, over 60% of the calls leave two instances in the first second that they are three times slower.

In the next run on a tenth of the fleet, hosts withheld up to 46% of a machine of services, and 46,000 requests a second completed to 99.7%. That run also had [shared upserts](pipelined-sql.md#upserts-share-commits-too), other brokers' settings and other machines, so this change's own gain on a fleet is not measured.

A further run, whose entry services no longer [refused for a hiccup](overload.md#what-failed), completed all of 40,000 a second in its second minute, with a p99 of 214 ms. Its first minute had 99.97% and 274 ms.

## An instance that stalls

A starved process is not evenly slow. It stands still for up to 120 ms, and then answers quickly. At 1,000 calls a second, 32 answers are 32 ms, so each quick spell restored its mean and let the next stall catch a flood.

`TurnsTest` simulates that for 32 s, with one spare. The calm p99 is 28 ms. A cell has the range over twelve seeds, but the first row has one.

| Rule | Calls over twice the calm p99, at 1,000 a second; at 250 | Catch |
| --- | --- | --- |
| The mean, with a steeper curve and no floor | 9.6%; 13.9% | |
| A cumulative sum of late samples, one at a time | 0.7 to 11.8%; 0.8 to 2.0% | The stalls became the measure of lateness. A slow store moved a tenth of all calls |
| A sample counts only if the instance answered nothing for a third of it | 0.3 to 0.5%; 0.5 to 1.0% | Lone trial calls are always silent, so a healthy instance stayed shunned |
| **For half of it, and only six open calls can begin a suspicion** | 0.3 to 0.6%; 0.5 to 1.0% | By arithmetic, under about 100 calls a second only the mean acts |

A pause of 25 ms in every 400, as a collector makes, leaves an instance over 95% of its calls. HTTP/2's pings would measure stalls with no real call, but gRPC's servers close a connection that sends them often.

One run on real processes had the evening peak folded to 14 instances, at 700 a second with a round trip of 2 ms, and starved one ranker of three. Every request completed, and the p99 was 206 ms against 184 when calm.
Its ten cores were nearly full, as that calm figure shows, and the old rule was not run beside it. `workloads/studies/starved.json` itself was not run.
