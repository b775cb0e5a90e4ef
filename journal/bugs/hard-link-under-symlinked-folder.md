# hard-link-under-symlinked-folder

**Found by** an independent tester (a model).

**How it shows.** A folder that is listed for ads is a symbolic link. A direct labelled write there is blocked. After the process links an export there, a labelled write to the export passes, and can be read in that folder.

**Cause.** `HardLinks` keeps only canonical names, which have no entry, so `LocalExit.checkAlso` skips them.

**Fix.** `HardLinks` keeps each name of a link or move both as given and resolved, and checks both while they lead to the file.

**Left as it is.** A link that is made by the folder's real path is checked under that path alone, as a direct write there is. Finding the symbolic link would mean resolving every entry of the policy at each write.

**Test.** `ReadBackTest.aHardLinkInAListedFolderThatIsASymbolicLink` in `adapters/exits`.
