# carrier-to-sink

**Found by** an independent tester (a model).

**How it showed.** An admin added a sink under a carrier's prefix. No approval was asked, the diff showed no gain, and an outside client read religion.

**Cause.** The review took a carrier to admit everything. For a peer with no enforcer it admits nothing, and only `HandOver` knew that.

**Fix.** `Destination.asExit()` is that rule, and the hand-over, the diff and the approvals all use it.

The suggested fix asked no approval where an entry is and stays a table or topic. That leaves the hole open: the admin lists the client as `kind: table` with
purposes. So a table's or topic's entry now admits nothing to a plain peer either.

**Cost.** Turning a carrier service into one with purposes needs the owners of what it still admits, as plain instances may then use it. A plain peer that is
listed as a table or topic must become a sink.

**Tests.** `ApprovalsTest.anOutsidePartyUnderACarriersPrefixIsAGainThatNeedsItsOwners` and three rows of `namesTheOwnersAffected`; the table's case is in
`OutcomesTest.aHandOverIsCountedOnceByItsFinalVerdictWhateverThePeersKind`.
