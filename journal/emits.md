# What an emit waits for

## Problem

On a tenth of Tidewell an emit's median was 17 to 25 ms, where the network explains about 11. On loopback it was 11 to 15, and the network explains almost none.
A broker had 500 to 1,000 connections, and more with each instance. A producer stayed on a slow broker until it had sent a whole batch's bytes.

## Floor

A record goes to its leader and on to the followers, whose fetches are waiting. All three sync at once. The followers fetch again, which acknowledges, and the leader answers.
That is **two round trips and one sync:** about 1 ms on loopback, and 5 ms with round trips of 2 ms. The rest is waiting so as to share:

| Wait | Before | Now |
| --- | --- | --- |
| The producer lingers | 5 ms | 1 ms |
| For a round of copying | 1.7 rounds, each with a pause of up to 3 ms before its sync | Half a beat of 4 ms |
| For the connection's earlier request | Half of that request | The same |

Sharing is what keeps the CPU down. In a profile of the main job, fetches and the journal were about three fifths of the brokers' CPU, and a round costs about the same however little it carries.

## Where the pause belongs

A follower paused before its sync, and so before its acknowledgement. Now it syncs and fetches at once, and asks its leader to hold that fetch until the next beat.
The rounds stay as few, and a record waits through one pause in part, where it waited through one and a half.

`EmitWaits 24 30 22000 35 25`, on 8 cores of a quiet virtual machine, which were three quarters busy. Four variants ran side by side, and each ran three times.
The switches are in the commit "Try a beat at the leaders beside the paced journal".

| | Median, ms | p99, ms | Brokers' CPU an event, µs | Clients' |
| --- | --- | --- | --- | --- |
| Before | 11.5, 11.2, 11.5 | 62, 40, 38 | 152, 146, 155 | 68, 71, 73 |
| Sampled histograms, one principal a connection; all below have these | 11.3, 11.1, 11.7 | 31, 37, 40 | 148, 141, 158 | 71, 72, 77 |
| `linger.ms=1` alone | 10.5, 10.5, 11.1 | 27, 40, 32 | 153, 150, 161 | 77, 78, 79 |
| The beat alone | 11.1, 10.4, 10.9 | 31, 28, 29 | 156, 146, 155 | 76, 71, 75 |
| **Both** | 8.5, 8.7, 10.5 | 26, 29, 39 | 152, 154, 162 | 78, 79, 80 |
| The beat, `linger.ms=0` | 8.6, 9.0, 11.3 | 28, 74, 44 | 153, 149, 161 | 79, 75, 80 |
| A beat of 7 ms, `linger.ms=2` | 11.2, 11.5, 11.3 | 29, 35, 29 | 116, 129, 122 | 66, 71, 69 |
| Both, and ParallelGC | 9.2, 8.3, 8.8 | 26, 30, 24 | 153, 154, 161 | 80, 80, 82 |

- Each change alone gains under 1 ms, since a linger overlaps the request before it. Together they gain 1 to 3 ms, and cost the clients a tenth more CPU.
- A longer beat keeps the old wait for a fifth less CPU in the brokers. That is the choice for a fleet whose brokers are the limit.
- The histograms and the principal were 7% of a profile. I expected to see that, and the runs cannot tell it from noise. ParallelGC showed nothing at this heap of 384 MB.
- **The floor is far off, in time and in CPU.** What is left of the profile is flat: socket writes 6%, the sync 4%, appends 4%, waking handlers 4%, the selector 5%. Only fewer requests make it smaller, and those cost time.
- None of this was timed with delay between the brokers. [With it,](emits-on-a-network.md) the beat gains nothing.

`-Dpmesh.brokerPace=MS` sets the beat and keeps it at any load. Two clusters then make about as many rounds, though one's clients are slower. `bench-turns --broker-pace` sets it.

## A slow broker, and connections

Kafka's adaptive choice of partition begins only once a producer has used every partition, and acts only after a batch's bytes. `PromptPartitions` leaves a broker as soon as it takes twice as long as the best, and 50 ms more.

`EmitWaits 12 12 1500 25 30`, with 150 ms added to all that one broker sends from its client port. One run each, on a busy machine. Connections are those of 13 producers and 3 consumers, before the delay.

| | Median, ms | p90 | p99 | Connections |
| --- | --- | --- | --- | --- |
| Kafka's partitioner | 34 | 705 | 868 | 56 |
| Ours | 24 | 59 | 557 | 59 |
| Ours, with `home.broker` | 8 | 18 | 47 | 31 |

- The p99 that is left is probably the records that try the slow broker again. Those tries came every 5 s at first, and now back off to 40 s.
- This helps against a slow leader. A broker that is slow as a follower holds up every partition that it copies, which with three brokers is all, until it leaves the copies in sync.
- With `home.broker` a producer needs one connection to a queue, so a broker's connections stay level if a queue's brokers grow with its producers. Fewer would take a proxy on each machine, and one more hop.
- Kafka also kept each client's bootstrap connection for nine minutes. My first way to close it threw for an address that had never been used, and so stopped every client of several brokers after 10 s. Tests with one broker could not see that. `SilentBootstrapTest` has the case.
