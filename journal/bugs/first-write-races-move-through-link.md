# first-write-races-move-through-link

**Found by** an independent tester (a model), in the fix for [renames-under-symlink-fill-heap](renames-under-symlink-fill-heap.md).

**How it showed.** A first labelled write raced a move into a forbidden folder that is a symbolic link. Both passed in about 17 of 600 rounds.

**Cause.** A write asks for its file's name once more, in case a move has ended meanwhile. That last check knew only the real name.

**Fix.** It is a whole check, for a child's output too, which has no test of this.

**Cost.** A few more system calls when a write raises its file's label.

**Not covered.** A symbolic link that is made while the first write runs. It is like a listed folder that code does not go through, and the README lists that.

**Test.** The third case of `NewNamesTest.aWriteBesideALinkOrMove`. It races real threads: it failed at once without the fix, and no order can fail it with the fix.
