# corrected-copy

**Found by** an independent tester (a model).

**How it showed.** A copy was made by a request that happened to hold `religion`, and `sql correct` took that off. When the copy's source later gained
`religion`, `apply` listed nothing, and ads read the copy.

**Cause.** The search skipped every flow whose label had the category, taking it that the copy still does.

**Fix.** The roots read the audit's `correction` records, which earlier releases wrote too, by the index of their declassifiers. If one touches the category,
the search follows those flows as well, without listing their places, and lists from a corrected table onwards.

The suggested fix, to follow any flow into a corrected table, misses a copy that passed a topic or another table with the category on its way there.

**Cost.** One indexed search for each declassifier that a policy ever had, when a source grows.

**Test.** `EarlierCopiesTest.copyThatHadTheCategoryByChanceIsOpenOnceItsLabelWasCorrected`, with such a detour.
