# open-file-moved-under-symlinked-folder

**Found by** an independent tester (a model).

**How it shows.** A folder that is listed for ads is a symbolic link. An open, empty file is moved there by the listed path, and a write of religion then succeeds.

**Cause.** `HardLinks.move` ignored a file with one name, so only the real path of the descriptor was checked, which has no entry.

**Fix.** Each move is recorded while it lasts, with its target as given and as resolved. Where the two differ, `FolderLinks` keeps the link and its real folder, and a labelled write is checked under both. That covers a folder's move too.
The first fix kept each file's name instead, and [filled the heap](renames-under-symlink-fill-heap.md).

**Cost.** Two resolved paths for each move: an independent tester (a model) measured 66 µs of CPU for 49, on the first fix. Each symbolic link that a move has used stays in memory while it lasts.

**Test.** `NewNamesTest.aMoveIntoAListedFolderThatIsASymbolicLink` and `aMoveOfAWholeFolderThere` in `adapters/exits`, and `HardLinksTest.aMoveOfAnOnlyNameToARealOneIsNotKept` in `core/enforcer`.
