# dead-folder-links-slow-every-write

**Found by** an independent tester (a model), in the fix for [renames-under-symlink-fill-heap](renames-under-symlink-fill-heap.md).

**How it showed.** Each job moved a file through a symbolic link of its own, and deleted the link. After 10,000 jobs an unrelated labelled write took about 80 ms, for 28 µs.

**Cause.** Links were never forgotten, and one with its target's name was kept for a folder further up.

**Fix.** A link is kept for the folder that it really leads to. A write below that folder, or the sweep, forgets it once it leads there no more.

**Cost.** A move through a link resolves each folder up to it. A write still looks at every live link to a folder above it. A link that is seen missing and then comes back is unknown until the next move through it.

**Test.** `HardLinksTest.aSymbolicLinkIsKeptForItsOwnFolderAndOnlyWhileItLasts`.
