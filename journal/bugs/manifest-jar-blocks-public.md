# A jar that only a manifest named blocked public requests

**Found by** an independent tester (a model), in the fix for [file-without-attributes](file-without-attributes.md).

**How it showed.** Reading a resource from it, in a listed place, gained that place's label.

**Cause.** Only the class path's own entries, and files that a class loader read, counted as code.

**Fix.** Jars that are open as the enforcer starts count too.

**Cost.** One look at the open files at the start.

**Test.** `StampsTest`. The finder's script failed without the fix, and the test was not run without it.
