# K67 (open)

**Found by** the developers, and listed as known.

**How it shows.** After an enforcer is killed, each later growth of a source that its service could read needs `policy waive --unrecorded`.

**Cause.** Its last counts died with it.

**Test.** `EarlierCopiesTest.afterAnEnforcerDiedAllThatThePolicyAllowedIsOpenButNotForANewRoute`, expected to fail.

## Given up

In that test the enforcer copies one route's data and dies. Had it copied the other route's, the audit would be the same. So ending the gap would miss a real copy, which is a leak, and a
waiver for one source says nothing of another. Only recording each new flow before it takes place would end it, and then [checks would wait for the control plane](../earlier-copies.md).
