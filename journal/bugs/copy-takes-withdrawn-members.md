# copy-takes-withdrawn-members

**Found by** an independent tester (a model).

**How it showed.** With over 2,000 withdrawals, `CREATE TABLE AS` failed, and left a table with all their rows.

**Cause.** With a long list of members, the guard first tries a statement without it. That is safe only if it can look at the rows before anybody else does.

**Fix.** Only a `SELECT` is tried first.

**Cost.** A copy always sends the whole list.

**Test.** `ManyMembersRowsTest.aCopyLeavesOutThousandsWhoDoNotConsent`.
