# A logger's name from a static field had no label

**Found by** an independent tester (a model), in the fix for [logger-list-blocked](logger-list-blocked.md).

**How it showed.** Data in the name reached ads through the list of loggers.

**Cause.** Any static field passed for a constant.

**Fix.** For a logger's name it no longer does.

**Cost.** A logger that labelled code names from a field labels that list.

**Test.** `PlumbingTest`. The finder's script failed without the fix, and the test was not run without it.
