# open-file-linked-keeps-old-sink

**Found by** an independent tester (a model).

**How it showed.** An open, still public file got a hard link in a folder for ads, and its first name was deleted. A request with religion then wrote the faith to it.

**Cause.** `checkNameNow` asks `/proc/self/fd`, which knows only the first name.

**Open.** There was no time to try a fix.

**Test.** `AfterTheScopeTest.anOpenFileThatIsLinkedElsewhereAndLosesItsFirstName` is expected to fail.
