# Wardens that came five minutes late did not suspend rolled-back roots

**Found by** an independent tester (a model). Later tightenings were acknowledged and not obeyed.

**Cause.** Roots believed holders only for five minutes after a cold start.

**Fix.** They believe a [position](../positions.md) at any time.

**Cost.** A service's stolen key can suspend the roots at any time, until it is revoked. So suspended roots now take revocations.

**Test.** `LeaseTest.aHolderOfALostEditionDoesNotAnswerForTheOneThatReusesItsNumber`, `WardensWitnessTest`.
