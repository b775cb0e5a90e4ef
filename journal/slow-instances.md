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
