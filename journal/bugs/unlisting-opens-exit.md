# Taking an exit out of the policy opened it, with nobody's approval

**Found by** an independent tester (a model).

**How it showed.** A service observed, and a folder was listed for ads, so religion was blocked there. The entry was deleted. The diff said "Flows gained: none" and "Approvals needed: none", and then the service wrote a faith to that folder.

**Cause.** The review took an unlisted name for a closed one. An observing service may send anything to those.

**Fix.** While any service observes, such a change shows as a gain, and needs the owners who approve observing.

**Cost.** That holds for a service's entry too, since a peer with no enforcer may have its name.

**Test.** `ObservingTest.takingAnExitOutWhileAServiceObservesOpensItAndSoNeedsApproval`.
