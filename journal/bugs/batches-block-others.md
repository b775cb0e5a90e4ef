# batches-block-others

**Found by** the developers, as the price of [consent-in-batches](consent-in-batches.md).

**How it shows.** Data of over eight members that has crossed a call, a file or a session is blocked at anybody's next choice.

**Why it is open.** Whether one of a batch has withdrawn can be told only from its members. That page has the ways to carry them: a filter fails at the rate of withdrawals that the goal asks for, and names take 4 KB in each call of a batch of 500.
Neither was built.

**Consumers' batches** are not affected inside their process. The stand-in had been changed to batches of one, as it swallowed the block that takes a batch apart. It now keeps its sizes and lets a block leave the handler.
Its checker excuses only that block, which has a rule of its own in the audit, and still demands each record.

**Test.** `ConsentOpenBugsTest.nineMembersInACallOutlastAStrangersChoice`, expected to fail.
