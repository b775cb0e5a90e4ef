# commit-ignores-unkeyed-members

**Found by** the developers, by reading.

**How it showed.** A program under a sidecar wrote a dead letter's stand-in (`pmesh.omitted`) to a topic under `subjects`, read another member's record, and committed. The record's label did not name her.

**Cause.** The commit compared labels without members in such a topic. That is meant for records which say by themselves whose they are.

**Fix.** Where only the label says so, its members count, as in a topic with no entry. The transaction is then made again.

**Test.** `TruthfulBrokerTest.itIsMadeAgainIfOnlyItsRecordsLabelCanNameMembers`.
