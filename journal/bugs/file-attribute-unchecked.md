# file-attribute-unchecked

**Found by** an independent tester (a model).

**How it showed.** A zone with religion wrote a faith to a user-defined attribute of an unlisted file.

**Cause.** That call passes no stream or channel, and had no advice.

**Fix.** It is checked as a file's name is. An attribute that is read back has no label, which belongs with [K18](K18.md).

**Test.** `UnguardedFilesTest.anAttributeIsCheckedLikeContent`. It was not run without the fix, nor was the finder's script run again.
