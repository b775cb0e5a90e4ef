# open-table-spreads-mark

**Found by** an independent tester (a model), where two new fixes met.

**How it showed.** After one row of an open table was [marked](copy-follows-other-member.md) for other members' data, every row that an old client wrote was too. Ads lost those members in silence.

**Cause.** [Such writes get the open tables' high-water labels](open-table-copy-drops-label.md), and the mark is one of their parts.

**Fix.** The mark is left out. Consent binds no client of an open table, so what one copies between members is that of the row's own.

**Cost.** None.

**Test.** `OldClientsTest.theMarkForOtherMembersDataStaysWithItsRow`.
