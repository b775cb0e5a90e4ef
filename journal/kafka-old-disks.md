# A broker that returns with less than it had

## Problem

An acknowledged record, and so its label, must survive one node coming back with an empty or restored disk. Kafka's source
shows two places where it trusts the disk. A KRaft voter votes with whatever log it has. And when every copy of a
partition has crashed, the controller waits for the last known leader and elects it, even with unclean election off; the
others then cut their logs to match.

## Options

- **KRaft's dynamic quorum**, where a voter is known by its folder's id. Not built: it recognises an empty disk but not a
  restored one, and the first node would still have to tell a new cluster from its own wiped disk.
- **A gate before Kafka starts.** Nodes ask each other over a third port where their logs end. Built.

## The first version lost data

It let the majority with the newest metadata start together, and had only the last node check partitions, on the guess
that an old disk is always the stalest. `BrokerRecoveryTest` disproved that at its first run. Node 2 died, node 1 was
backed up, 120 more records went to nodes 0 and 1, all died, and node 1 came back from the backup. Afterwards all three
copies held 120 of the 240 acknowledged records. Node 1's backup was no older than node 2's disk, so it had started with
the first majority, unchecked.

Rereading the gate showed a second hole, which no test had hit: two equally stale nodes both counted as part of the newest
majority, and could have elected each other.

## Now

The controller and the broker start apart (22ee91c). A controller starts when the others hold all that was
committed, or in order of their logs with ties broken by id. The first broker to serve is
chosen as in the last section. Every other one first looks at the partitions that wait for it as last leader, and has the copy
that reaches furthest elected. The same test then passed unchanged, as do crashes of all three with each node wiped in turn.

## Cost and limits

Two nodes of three cannot start from cold without the third. The gate builds Kafka's `ControllerServer` and `BrokerServer`
itself and writes the election file, none of which is public API, so a Kafka upgrade must rerun these tests.

## An old disk also forgets its elections

`anOldDiskDoesNotVoteWhileTheOnlyFullCopyIsAway` once waited three minutes for three brokers, and the logs were deleted with
its folder. 24 more runs did not show it again. My guess was a node stuck in the gate, and reading found three ways to wait
for ever in `LeaderRepair`. I closed them (3e37579), and the guess was wrong: the test failed again in CI.

This time it kept the logs. The node had not waited, it had halted: "leader 1 and epoch 2 which is inconsistent with current
leader 2 and epoch 1". It had led epoch 2 after its backup was taken, a peer told it so, and `KafkaRaftClient` treats that as
fatal. It needs the restored node to have been the last leader and to ask its peer before that peer starts an election.

My first test for it passed 3 of 3 on the faulty code, because the restored node started last. With the order of the CI run
forced, `anOldDiskThatForgotItLedComesBack` failed 3 of 3 with the same message, and passes with the fix.

- **Restarting a node that halts** would hide the stall, but leave a node that can vote twice in one epoch. Not built.
- **Always moving to a new epoch** is simplest, but each restart of a follower would then unseat a healthy leader.
- **Chosen:** before Kafka starts, the node writes the newest election that any peer knows. If another node won it, it
  follows that node. Otherwise it moves one epoch further.

Two more holes closed with it, both found by reading and held by `QuorumGateTest`:

- "The others have a quorum" only meant that their controllers had started. The last node could join before the newest one
  had won, and elect the other stale node. Now a majority of peers must have reached the furthest log end that the starting
  node first saw.
- A bad disk, killed again after its metadata caught up and before its partitions were checked, looked like the newest.
  `DiskAge` now keeps the value from before the catch-up in a file until the check is over.

## The first broker was never checked

A second reading found that the first broker served unchecked because its KRaft log was the newest. That log grows only
twice a second, so a copy taken just before a crash of all three passes for current, and so does a disk that lost only a
partition's end. I had taken "newest metadata" for "sound disk".

My first test passed on the faulty code: a peer had stopped cleanly, so Kafka still counted it as eligible and elected it.
With that peer's stop made unclean, `aDiskWithNewMetadataAndOldRecordsDoesNotLead` lost acknowledged records in 2 of 2 runs.

- **Electing a leader before any broker serves** is impossible: Kafka elects only registered brokers.
- **Chosen:** `FirstBroker` reads from its own controller which partitions wait for it, and serves only if no peer has more
  of any. A broker that is behind waits for one that is not, and then hands its partitions over as before. The test passes
  3 of 3.

## When all three are behind

A sound disk can be behind by a record that was never acknowledged. If that is so for all three at once, nobody could
start, so at first the node with the newest metadata went ahead unchecked. I wrote that off as needing too many coincidences.
It was still a loss under defaults: `whenEveryNodeIsBehindTheFirstToServeCopiesWhatItLacks` lost acknowledged records on that code.

- **Waiting for an operator** is safe, but turns a plain power cut into an outage.
- **Always copying instead of handing the lead over** would replace two mechanisms with one. Not built: after an ordinary
  power cut a node would copy whole partitions for the sake of one unacknowledged record each.
- **Chosen:** only in that deadlock, the node that goes first copies the partitions that it is behind on.

Writing the copy showed that folders were compared by name alone. A disk restored from before a topic was deleted and made
again looked ahead, took the lead, and Kafka then discarded its folder. The topic's id is now checked too.
