# waiver-names-wrong-category

**Found by** an independent tester (a model).

**How it showed.** An owner waived `health`, which the change itself declared. Another change went in first, and the export said for good that
`payments` was waived.

**Cause.** The record's label had the ids of a candidate that was never committed.

**Fix.** The record's trail has the waiver's own words, which also covers narrowed purposes. Its label keeps only categories of the policy in force.
Reports show the words, and a search by category matches them.

**Cost.** None. The stored format is the same. Records that are already written keep their wrong ids; `policy history` has the right names for those
that were applied.

**Test.** `EarlierCopiesTest.waiverKeepsTheNameOfACategoryWhoseIdGoesToAnother`.
