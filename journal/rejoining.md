# A restart while a third node is away

## The problem

A broker or a database's copy distrusts its disk at each start, so it needed both peers before it could vote. During a zone's outage, one restart took the tier down until the zone was back.
An independent tester (a model) showed it with a drill.

## Options

These were weighed on paper. Only the last was built.

| Who knows that the disk is the one that left | Why not, or why |
| --- | --- |
| The disk, by a mark of a clean stop | A snapshot of a stopped node has the mark, and that is just when people take snapshots. |
| The roots, by a last [count](witness.md) after the last write | Exact, but the roots may be away with the same zone, and the baseline has none. |
| Any peer that was told at the stop | B leaves, comes back beside C, commits, is rolled back to the same disk, and comes back beside A, which still believes it. |
| **One peer, the heir, by the last life that it met** | It needs no message that could come late, and its memory cannot go back. |

## The rule

Each start draws a random number, its *life*, and tells it to each peer before that peer's answers count. A node that stops in good order with a whole disk writes a `Farewell` last of all: its life, and an heir that has just answered.
The next life asks that heir whether another came between. If none did, the node goes on as after a pause.

That is sound if no life can take part unknown to the heir:

- A broker votes only once a majority without it has answered. Heirs are half of its peers, so with five nodes there are two.
- A keeper follows a primary once both peers have answered, or on the word of a primary to which it is bound. That primary is then its heir, and must now have answered too.
- In an election of all three, a keeper can vote without having reached both. The heir votes there too, and forgets all lives when it does.

A keeper's farewell also carries its term and its promise to a lone primary. Kafka keeps its own.

Lives ride in questions that earlier releases answer and pass over, so nodes can be upgraded in turn.

## What it does not cover

A node that crashed, an heir that has restarted meanwhile, and two nodes that stop together all wait for the third, as before. So does a keeper whose heir has voted since it left.

## Tests

Both `RejoiningTest`s restart each of two nodes by role, and then bring one back with a farewell that was used. `--faults stores` of the promise check does the restarts under load.
Its first run (seed 4401) found [a deadlock](bugs/kafka-last-leaders-wait-for-each-other.md). The same seed after that fix, on a machine whose load was over 200, had 157,731 transfers, 25 faults and 66 tightenings with no leak, loss or vouch.
But it failed the bound on stalls, with up to 32 s after the power cut, and two brokers took 59 and 80 s to come back.
Its first two episodes were then timed on 12 cores of a calmer machine (`--seconds 148 --rate 200`): 221,075 transfers, 244 tightenings and no violation. After the power cut, rows flowed within 14 s and every flow within 23 s.
Beside a dead third, a stopped broker listened again 5 s after its start. The full round has not passed.

`SimulatedElectionsTest` runs the keepers' real promises, counting of votes and memory of lives over lists for logs. The steps between them are its own, and a call and its answer are one step.
60,000 seeds of 1,500 steps lose no commit. One is lost within 500 seeds if any peer may confirm, if a voter does not forget, or if every farewell is believed.
20,000 seeds did not miss two other rules: the promise in the farewell, and that a lone primary must have answered. Those rest on argument.

It also found an older loss. A winner's disk went back and its only voter crashed, so nobody knew of that term, and the earlier primary went on. When the winner's newer disk was put in again, its term won over those commits.
I had held that a stored vote proves nothing, since its disk may go back. But of two voters, one has a sound disk. So a vote is now synced before it is given.
