# like-copies-tripwire

**Found by** an independent tester (a model).

**How it showed.** With no superuser, guards refused a table made by `LIKE ... INCLUDING ALL`, and the parent that it was attached to.

**Cause.** `LIKE` copies the statistics objects that report retypings into the user's schema, where they passed for the user's own. The fix of unseen-refills brought those.

**Fix.** Whoever meets the table drops the copies, which are known by their type.

**Cost.** None.

**Test.** `DumpedMigrationsTest.tablesAndPartitionsThatAreMadeLikeAnEnrolledOneServe`.
