# ids-spelt-otherwise

**Found by** an independent tester (a model).

**How it showed.** Data under `001`, or under a UUID with no hyphens, reached ads after that member had withdrawn.

**Cause.** Each spelling had a key of its own.

**Fix.** Zeros before a number, `.0` after it and a UUID's hyphens do not change its key, in Java or SQL. An erasure looks for all these spellings. To refuse them would shut out every store that pads its ids, and an erasure would still miss those rows.

**The price.** `007` and `7` cannot be two members: a grant or erasure of one is of both. A choice that was stored under such a spelling must be made again.

**What is left.** `+7`, `-07` and `7.00` are texts. A UUID in mixed case in a text column is erased only by `erase --again`.

**Test.** `WithdrawnMembersTest.aWithdrawalAndAnErasureFindHerHoweverAColumnSpellsHerId` and `ConsentTest.anIdHasOneKeyHoweverItIsGiven`.
