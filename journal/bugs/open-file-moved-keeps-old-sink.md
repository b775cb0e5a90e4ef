# open-file-moved-keeps-old-sink

**Found by** an independent tester (a model).

**How it showed.** An open file was moved to a folder for ads while it was public. A faith was then written to it, directly or through a child.

**Cause.** It was checked by the name that it was opened with.

**Fix.** Its present name is checked too, if that has an entry, as for a symbolic link. An unlisted name is not, or a rotation would stop its writer. Only Linux tells that name.

**Cost.** One more system call for each labelled write, and a look at a child's descriptors for each write to one whose output is a file.

**Test.** `ReadBackTest.anOpenFileIsAlsoCheckedByTheNameThatItHasNow`. It failed without the fix.
