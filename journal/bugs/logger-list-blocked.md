# logger-list-blocked

**Found by** a model that read the fix of [plumbing-holds-data](plumbing-holds-data.md).

**How it showed.** After a labelled request had called `getLogger("audit")`, each request that listed the loggers had its label.

**Cause.** Any name that was given as text counted as data.

**Fix.** A name that is written out in the code, or is a class's, does not. To test at run time whether the text is interned would have passed an enum's name.
The first form took any static field for a constant, which leaked, as an independent tester (a model) showed (logger-from-field-unlabelled).

**Test.** `PlumbingTest.whatLoggersKeepWhereNoExitIsGuarded`.
