# Tests that raced the system

In each the system did what it should, and the test or its stand-in assumed an order of events that only usually holds.

## UnprovenEndTest

**Found by** CI, at 739b092e. The test had passed in every earlier run.

**How it showed.** Its wait for three transactional ids ran out after 90 s.

**Cause.** The test opened a state, which writes a probe, then required three copies and killed a broker. One time in three that broker led the log. If its successor had not yet
heard that the probe's end was copied, it could not tell any end, and with too few copies it never learns. The state waited in `endOffsets`, as it should, and never began the transaction that the test waited for.
With the leader forced and the kill moved up, the first run stuck there, with two ids.

**Fix.** The first opening, which only makes Kafka create its own topic, uses a spare topic. The kill, the waits and the assertions are the same. The forced order then passed 4 of 4.
Killing only a follower would also have done, but would have dropped the change of leader from the test.

**Check.** An independent tester (a model) reproduced the failure, and saw the new test fail without either half of the fix that it guards.

## ThreeCopiesTest

**Found by** a full run at a load of about 120.

**How it showed.** After a standby's keeper was killed, no report named that keeper for a minute.

**Cause.** The same test had first frozen that standby for 8 s. Its keeper gives up after 5 s, but stands still until the server wakes, and restarts it 60 to 90 ms later.
The test looked after 100 ms. If the keeper was late, the shard seemed well and the kill fell into the restart. The report then rightly said that a copy was missing.
Waking the keeper's session last forced that, with the same timeout. The first guess, an election under load, was not needed to explain it.

**Fix.** Two tests, each on a shard of its own, with the same assertions.

## GroupCommitTest

**Found by** a full run at a load of about 30.

**How it showed.** The test of power cuts heard of a failed disk: `NoSuchFileException` for a segment.

**Cause.** The test's disk remembers a synced file by reading it under its name. The journal's background thread had opened a segment, and the test moved it before the sync. A real sync goes through the open file and succeeds.
A pause of 15 ms at that point failed 5 of 6 cases.

**Fix.** The test's disk lets such a sync succeed, and keeps nothing from it, so the product must still have synced the file before the move. With the same pause, 12 of 12 passed.

## PrivacyStoryTest and DatabaseCommandsTest

**Found by** an independent tester (a model), who read them and then paused a node for 4 s. Neither had failed by itself.

**Cause.** Each wanted exit code 0 from one `pmesh status`, which is also 1 while any node takes over 2 s to answer.

**Fix.** `Pmesh.healthyStatus` asks again only if the answer names a node as unreachable or stalled, and has no problem of the policy or the database.
The first versions simply waited for exit code 0, or checked only some words of the first answer, and two independent testers (models) judged them weaker. The second of them proposed this one.
