# renames-under-symlink-fill-heap

**Found by** an independent tester (a model), in the first fix for [open-file-moved-under-symlinked-folder](open-file-moved-under-symlinked-folder.md).

**How it showed.** A service wrote and renamed public files in a folder whose path had a symbolic link. Each kept 590 B of heap, and 96 MB ran out before 250,000 files.

**Cause.** A name that was given through a symbolic link was kept for as long as its file existed.

**Fix.** The link is kept once, with its real folder.

**Cost.** A labelled write looks up each folder above its file in a map.

**Test.** `HardLinksTest.norIsOneThroughASymbolicLinkThoughItsNameCounts`.
