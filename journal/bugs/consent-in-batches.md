# consent-in-batches

**Found by** an independent tester (a model).

**How it showed.** A carrier relayed batches of twelve records to a topic with no entry under `subjects`, and cached each by its key. A member's record and entry reached ads after her withdrawal was acknowledged. With one record at a time they did not.

**Cause.** All data of over eight members passed for an aggregate, which no withdrawal recalls.

**Fix.** A record in a topic, and what is found under one key of a cache or of another request's map, is no aggregate: its members are unknown. Owners can list a topic as `aggregates`. To make every crowd unknown would also block real aggregates.

**What is left.** The batch's own calls, and what it leaves in a field, list or file or in a map that is read whole, are still aggregates. So is a copy by `CREATE TABLE AS` that a purpose with consent made or holds, unless it is under `subjects`. A label cannot tell a sum from one of its terms.

**Test.** `MembersRecordsTest.whatABatchQueuesIsAnAggregateOnlyInATopicOfAggregates` and `EntriesOfABatchTest`.
