# A main jar that bundled Guava died at its start

**Found by** an independent tester (a model), in the fix for [listed-package-has-no-barriers](listed-package-has-no-barriers.md).

**How it showed.** The service ended with `StackOverflowError`.

**Cause.** Every listed library in the main class's jar was taken for the application's, so the agent wove what its barriers run on.

**Fix.** A jar or folder is a bundle, and is passed over, if it has a library that the agent runs on or over 100 classes with listed names.

**Cost.** The application's own classes in a listed package have no barriers there, unless `woven.txt` names them.

**Test.** `OwnClassesTest`. The finder's script failed without the fix, and the test was not run without it.
