# one-member-stops-batch-erasure

**Found by** an independent tester (a model).

**How it showed.** One member of a list had a bill that referred to her row. The erasure deleted nobody's rows, and its error did not say whose were in the way. `erase --again` failed alike, for everybody.

**Cause.** All members share each transaction, and a constraint or a trigger's error undoes all of it.

**Fix.** Such a transaction is tried again with each half of the members. Those who fail alone are named, and the receipt has the others' rows.

**Cost.** About ten failed transactions for each such member in a thousand, whose audit records stay. After 200 the halves that fail are only counted, since a key that stops everybody would otherwise cost two transactions a member.

**Test.** `ErasureTest.oneMemberWhoseRowsCannotGoHoldsUpNoOther`.
