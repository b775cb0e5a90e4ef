# write-counted-twice

**Found by** an independent tester (a model).

**How it showed.** Five inserts into a table with purposes were ten in `audit flows`, in the shadow and in `policy diff`.

**Cause.** The commit checks such a table again, and every check counted a transfer.

**Fix.** An allowed commit counts as derived, as a join's whole result does, so that a new combination still shows in the diff. A blocked one counts as before.

**Cost.** None.

**Test.** `FlowCountsTest.writeToATableWithPurposesCountsOnce`.
