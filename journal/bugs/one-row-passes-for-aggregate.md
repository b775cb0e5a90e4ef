# one-row-passes-for-aggregate

**Found by** an independent tester (a model).

**How it showed.** Ads cached a row that it had looked up by e-mail address, and sent it on after her withdrawal.

**Cause.** Every screened read counted as an aggregate, however few its rows.

**Fix.** Each row gives its members to the zone that reads it. The same mistake remained behind sidecars, whose program was known to hold only the aggregate. It now gains each row's members too.

**Cost.** A stateless program that has scanned a member's row cannot send to that purpose after her withdrawal, until its sidecar restarts.

**Test.** `ManyMembersRowsTest.whatWasReadGoesOnUntilOneOfItsOwnMembersWithdraws` and `EverydayToolsTest.aProgramHoldsTheMembersOfTheRowsThatAScanGaveIt`.
