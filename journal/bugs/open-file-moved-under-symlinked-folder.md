# open-file-moved-under-symlinked-folder

**Found by** an independent tester (a model).

**How it shows.** A folder that is listed for ads is a symbolic link. An open, empty file is moved there by the listed path, and a write of religion then succeeds.

**Cause.** `HardLinks.move` ignored a file with one name, so only the real path of the descriptor was checked, which has no entry.

**Fix.** Each move of a file is recorded, with its target as given and as resolved. The record is dropped at the end of the move if the file has one name and the two forms are the same.

**Cost.** Two resolved paths for each move. A name that was given through a symbolic link stays in memory while it leads to the file.

**Not covered.** A whole folder that is moved there is known by its real path alone, once the move has ended. `docs/exits.md` says to list the real folder too.

**Test.** `NewNamesTest.aMoveIntoAListedFolderThatIsASymbolicLink` in `adapters/exits`, and `HardLinksTest.aMoveOfAnOnlyNameToARealOneIsNotKept` in `core/enforcer`.
