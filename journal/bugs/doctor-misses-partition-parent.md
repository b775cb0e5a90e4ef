# Doctor missed a role that read labelled rows through a parent table

Found by an independent tester (a model).

**How it showed.** An enrolled table was attached as a partition. A role with rights on the parent read all its rows, and `doctor` passed.

**Cause.** PostgreSQL checks only the parent's rights, and the check followed only views.

**Fix.** It follows inheritance too, in any mix with views.

**Cost.** None.

**Test.** A case of `OperationsTest.checkFindsEachReaderWithoutAnEnforcer`.
It was not run without the fix. The finder's script now passes.
