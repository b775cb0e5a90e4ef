# One commit on rolled-back roots blinded the witness

**Found by** an independent tester (a model). A tightening was reported as fenced, and never obeyed.

**Cause.** It reused a lost edition's number, so holders took it for the one that they had.

**Fix.** Holders name [positions](../positions.md).

**Cost.** A warden syncs a small file before it answers each fence.

**Test.** `LeaseTest.aHolderOfALostEditionDoesNotAnswerForTheOneThatReusesItsNumber`, `histories.pml`.
