# chained-declassifier-skips-owner

**Found by** an independent tester (a model).

**How it showed.** One declassifier turned religion into affinity. A second, approved only by affinity's owner, took it to ads.

**Cause.** Only changes of categories and destinations followed chains of declassifiers.

**Fix.** Declassifiers and combinations now do too. A category in a combination is asked even where it may go by itself, since its result escapes that combination.

**Cost.** More approvals for such changes.

**Test.** `UnapprovedChainsTest`.
