# relay-reorders-output

**Found by** an independent tester (a model).

**How it showed.** Output and errors that were appended to one file arrived in two blocks, and not as they were written.

**Cause.** Each had its own pipe and thread.

**Fix.** If both lead to one file, the service's standard streams too, they share one pipe.

**Its price.** None. The same report found that a child cannot seek in its redirected output. That remains: if it held the file, no piece could be [labelled first](running-child-keeps-label.md).

**Test.** `ChildrenTest.publicOnesBehaveAsWithNoEnforcer`.
