# child-redirect-skips-label

**Found by** an independent tester (a model).

**How it showed.** An unlisted `cat` copied a labelled file into one for ads. And a file that a child wrote from a labelled input had no label.

**Cause.** The JDK opens the files of a redirect, and never reads or writes them.

**Fix.** A redirected input counts as data given to the child. Whatever a child is given, at its start or later, is checked against the files of its output and labels them first.

**Cost.** Each labelled write to such a child has one more check for each file.

**Test.** `ReadBackTest.aChildThatIsGivenFiles`.
