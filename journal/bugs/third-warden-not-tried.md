# An enforcer did not try the third warden of its cell

Also minority-wardens-hold-enforcer. **Found by** independent testers (models). With its two wardens frozen, an enforcer refused everything
for a minute. With them cut off from the roots it did so without end, although the third could grant.

**Cause.** `WardenLines` opened a third line only if there were several cells.

**Fix.** It does so whenever a warden is not in use. If there is no other left to try, it keeps that line, and does not dial it again.

**Cost.** While no warden can grant, each enforcer of a single cell opens one more connection.

**Test.** `ProgressTest.anEnforcerWhoseTwoWardensHangUsesTheThirdAndFourRootsOfFiveStartAnew`.
