# Losing a broker without losing the traffic

## Problem

On a tenth of the fleet, one killed broker failed nearly all requests for 3.3 s, a frozen one for 5 to 7 s, and 5,900 more failed
after its restart. A request emits seven events, and with three copies on three brokers every partition waits for the lost one.
The goal was under 0.5 s of traffic lost for a kill, under 1 s for a freeze or a cut, and none on the return.

Kafka 4.4.0's source shows that the time is a row of timers:

| Wait | Was |
| --- | --- |
| The other controllers give up on their leader | 800 ms |
| The broker's session ends. A new controller starts every session afresh. | 2 s |
| The controller's records linger | 25 ms |
| A follower's fetcher sits out a long poll and a back-off before it takes on a moved partition | up to 500 and 200 ms |
| A producer with a request at a frozen broker does not look at the metadata | 5 s |

## Options

Only the chosen design was built. The others were turned down by reading, and have no numbers.

- **Shorter timers.** A controller's fetch is a long poll of 500 ms that no setting changes, and the heartbeat's interval is also
  its request's timeout. A kill would still cost as much as a freeze.
- **A short request timeout in producers** cannot tell a frozen broker from a busy one, so under overload every client would reconnect.
- **Sending a record with no key to a second partition** doubles it, and does not help while every partition waits for the same follower.
- **Chosen: nodes watch each other, and fire Kafka's own transitions early.** Kafka still checks every epoch, vote and log, so a
  wrong suspicion is no more than an early timeout.

## How it works

`PeerWatch` keeps a stream of pulses on the status port. A closed stream counts at once, and a silence after 300 ms. Time in which
the watcher itself stood still does not count, and a majority must agree, so neither a waking node nor one bad link starts a failover.

`LocalController` then hands its own controller the messages that the lost node would have sent had it left politely: the end of its
epoch as leader, and a heartbeat that asks to be fenced. Kafka has no way to do either from outside.

Telling both survivors that the leader has resigned would make both candidates, and a split vote costs 1 to 2 s. Telling only one
does nothing, since the other refuses a pre-vote while it remembers hearing the leader. So pulses carry the end of the log, the
furthest node stands, and the others only forget that they heard the leader. That is one private field.

`SilentBrokers` does the clients' part. After 250 ms without an answer a producer asks the other brokers who is still in the
cluster, and closes its connection to one that is not. Kafka's ordinary metadata refresh would not do: it goes to the least loaded
connection, which may well be the frozen broker's. Consumers do the same after 750 ms.

`Handback` replaces Kafka's balancing, which moves all of a broker's partitions at once.

## Measured

`evening-peak.json` at a level rate with no policy changes, guarded: 33 instances, control nodes and the database on three machines of
8 cores, and three brokers on 5 cores each. For these runs the placement was changed to keep services off the brokers' machines, and the
victims were set so as to hit the controllers' leader. A ramp passed a p99 of 250 ms near 2,400 requests/s, so faults ran at 1,700 and the long
run at 2,160. The hosts withheld 0 to 46% of a machine's cores, and were often quicker than during the ramp: the services' machines were mostly about half idle.

Traffic lost is the failed share of each second's requests, summed. A request has 1 s.

| Fault | Times; of the leader | Traffic lost, worst; median | On return |
| --- | --- | --- | --- |
| Killed for 4 s, first version | 10; 9 | 0.92 s; 0 | none |
| Killed for 4 s | 10; 9 | 0.33 s; 0.02 s | 20 requests, once |
| Frozen for 6 s, first version | 10; 7 | 0.08 s; 0 | none |
| Frozen for 6 s | 10; 8 | 0.01 s; 0 | none |
| Machine cut off for 5 and 14 s, first version | 2; 2 | 0 | none |
| Cut off for 5 s, all on one machine of 8 cores, `--scale 0.5` at 500 requests/s | 10; 8 | 0.18 s; 0 | none |

No run broke a promise. In ten minutes at 2,160 requests/s no node was even suspected, and none of 1.3 million requests failed. Nor was a
node fenced in a ramp that ended with most requests refused. The two kills that cost 0.3 s, and the return that failed requests, fell in
the minutes when one broker's host withheld about 40% of its cores.

A kill is noticed 50 to 250 ms after its scheduled time, and a freeze after 230 to 440. An election adds 50 to 150 ms among warm nodes and 120 to 360 ms when one has lately restarted.
The p99 of a fault's second is 0.3 to 0.8 s, so much of the gain is that the stall now fits inside the deadline.

These are not runs of a tenth of the fleet, the old code was not run on these machines, and the brokers' shared sync arrived at
the same time. I did not measure the parts one by one.

## What went wrong

- On the single machine, while the instances started and took their first load, nodes did fail over with no fault, twice within a minute.
  No record was lost. That machine was starting everything on 8 cores, and there was no such failover in the measured part.
- In one cut there, 4% of requests were late for all of its 5 s, though the broker was fenced at once. I did not find why. My guess is a
  partition whose other follower, back from the cut before, had its request to rejoin stuck on the way to the lost controller.
- Two kills of ten in the first version cost 0.9 s. A new controller reports itself active a moment before it takes heartbeats. The
  refusal counted as an error, after which the watch paused for a second. It now tries again in 5 ms.
- With five nodes, a majority need not include the node with the furthest log, so two could stand. Found by reading.
- At 2,500 requests/s, on a fleet that already failed requests with no fault, a kill of the leader cost 0.33 s and a freeze of it 0.52 s.
- I expected a cold follower to hold up writes, and planned to keep it fenced until it was warm. The runs show its joining barely at all.
  What shows is its first partitions as leader, when the p99 doubles for a few seconds. So that was not built.

## Left

- A broker whose disk hangs while its process runs still sends pulses, and waits for Kafka's 5 s.
- A cold leader has no warm-up. Twice in 23 restarts it failed up to 20 requests.
- A class archive halves a broker's start (3.3 to 1.5 s, and 5.3 to 3.0 s of CPU). `BrokerRecoveryTest` takes 380 s on two cores, nearly all of it
  such starts. But writing the archive took 20 s, which leaves an estimated 45 s to gain, so it was not built.
