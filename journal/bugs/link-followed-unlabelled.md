# Three ways through a link gave no label

**Found by** an independent tester (a model), in the fix for [chosen-link-unlabelled](chosen-link-unlabelled.md).

**How it showed.** `SecureDirectoryStream`, `Files.size` and `isSameFile` told which file a link led to, where data had chosen it.

**Cause.** Only opening and listing by path looked at the links on the way.

**Fix.** Those gain the links' labels too.

**Cost.** They look at each part of the path.

**Test.** `StampsTest`. The finder's script failed without the fix, and the test was not run without it.
