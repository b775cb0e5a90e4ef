# rename-checks-files-tostring

**Found by** an independent tester (a model), in the fix for [first-write-races-new-name](first-write-races-new-name.md).

**How it showed.** A permitted `renameTo` was blocked if its target was a subclass of `File` with a `toString` of its own. The test then showed the reverse too: a forbidden one passed.

**Cause.** Moves, links and renames had come to share one method, which took each target's text.

**Fix.** A rename gives it `getPath` again. It costs nothing.

**Test.** `NewNamesTest.aRenameIsJudgedByItsTargetsPathAndNotItsText`.
