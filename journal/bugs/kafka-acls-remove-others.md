# Applying ACLs removed another application's

**Found by** an independent tester (a model).

**Cause.** Every ACL that reached a topic of the policy was removed, wildcards too. Applying a policy did so without a word.

**Fix.** Only ACLs of the shapes that the mesh makes are removed. Others that pass the enforcers by are named, `pmesh kafka acls` and `doctor` fail, and `--revoke` removes one principal's.
A baseline's rights for everyone count as the mesh's only if the whole set is there.

**Test.** `AccessTest.theDoctorFindsAnotherApplicationsAclWhichStaysUntilItIsRevoked`, and `StoreCommandsTest`.
