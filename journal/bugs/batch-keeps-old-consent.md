# batch-keeps-old-consent

**Found by** an independent tester (a model).

**How it showed.** A Kafka batch that began after her withdrawal still took her record to ads.

**Cause.** The records kept the screening of their poll, and their join dropped the names.

**Fix.** The join keeps the names, and each check asks for their present choices: see [named members](../many-members.md).

**Cost.** One pass over a batch's members in each edition.

**Test.** `ManyMembersTest.noHistoryOfJoinsHopsAndChoicesLetsAWithdrawnMemberPass` and `MembersRecordsTest.aCarrierPassesTheOthersOfHerBatchOnToATopicOfAds`.
