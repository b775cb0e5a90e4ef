# hard-link-under-symlinked-folder

**Found by** an independent tester (a model).

**How it shows.** A folder that is listed for ads is a symbolic link. A direct labelled write there is blocked. After the process links an export there, a labelled write to the export passes, and can be read in that folder.

**Cause.** `HardLinks` keeps only canonical names, which have no entry, so `LocalExit.checkAlso` skips them.

**Open. No fix was tried.** The tester suggests also keeping the absolute name as given.

**Test.** `OpenBugsTest.aHardLinkInAListedFolderThatIsASymbolicLink` in `adapters/exits` is expected to fail.
