# consent-in-batches

**Found by** an independent tester (a model).

**How it showed.** A carrier relayed batches of twelve records to a topic with no entry under `subjects`, and cached each by its key. A member's record and entry reached ads after her withdrawal was acknowledged. With one record at a time they did not.

**Cause.** All data of over eight members passed for an aggregate, which no withdrawal recalls.

**Fix.** A record in a topic, and what is found under one key of a cache or of another request's map, is no aggregate: its members are unknown. Owners can list a topic as `aggregates`. To make every crowd unknown would also block real aggregates.

**What that left.** The batch's own calls, what it left in a field, list or file, and a copy by `CREATE TABLE AS` were still aggregates. So was a scan that had found a single row.

**The second fix.** A label cannot tell a sum from one of its terms, so the default is turned round. A crowd is a batch, and passes only while the choices about that purpose are those under which it was read.
It is an aggregate only if SQL traced a total of over eight members, or if owners list its topic, table or declassifier as `aggregates`.
Each row of a screened result adds its own members to the zone. The engine sends them beside its label, so the result itself goes on.

| How a batch knows that it is out of date | |
| --- | --- |
| The time of its read | Needs clocks that agree to within a fence |
| The edition of its read | A new field, which earlier enforcers reject. A control plane that is founded anew gives editions out again |
| A filter of its members | At 250 changes an edition, 1,024 bits fail for batches of more than a few |
| All its members | 4 KB in each call of a batch of 500, and no bound for a scan |
| **A digest of the choices, as one more tag of its screening** | A join already intersects the tags. Each enforcer computes it from what it holds, so no format changes and no restore can confuse it |

Only the last was built. The tag has 32 bits, so about one stale batch in a billion passes for one edition.

**The price.** Anybody's choice ends the batch, a grant too. A consumer then goes record by record, and a job that scans must read again. At 1,000 changes a second a batch lasts 250 ms at most.
A field that all requests write is such a batch for good. A label has 4 more bytes for each purpose.
The first fix stays: if a batch could be written to a topic with no entry, its records would be dropped later, where now the write is blocked and tried again singly.

**Test.** `WithdrawnMembersTest.whatWasReadGoesOnAfterHerWithdrawalOnlyIfItIsATotalOrOfOthers` and `aCopyOutlastsAWithdrawalOnlyIfItsOwnersCallItAggregates`, `ConsentTest.aBatchEndsAtAWithdrawalAndAnAggregateWhenItIsTooOld`,
`WithdrawalsTest`, `MembersRecordsTest.whatABatchQueuesIsAnAggregateOnlyInATopicOfAggregates` and `EntriesOfABatchTest`.
