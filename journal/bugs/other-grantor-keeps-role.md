# A service that another role had admitted could not be shut out

**Found by** an independent tester (a model).

**Cause.** From PostgreSQL 16, a role is a member once for each grantor. `REVOKE` removes only the caller's grant, and warns.

**Fix.** `Roles` revokes each grant by its grantor, with those that the role has made to others.

**Test.** `LaterServersTest.aServiceThatAnotherRoleAdmittedIsShutOutToo` fails at 87e1fe6a on PostgreSQL 18.
