# A long service name kept dropped services in their roles

Found by an independent tester (a model).

**How it showed.** With a name of 56 bytes in the policy, a dropped service could still read.

**Cause.** `Roles.follow` admitted first, and threw before it revoked anything.

**Fix.** It revokes first, and skips such a name with a warning.

**Cost.** That service still cannot use a database.

**Test.** `OperationsTest.aServiceWithANameTooLongForARoleKeepsNoOtherFromBeingShutOut`, in the JDBC module. Its last step, that such a service has a role, is expected to fail: PostgreSQL cuts a login at 63 bytes, and the certificate must match it.
