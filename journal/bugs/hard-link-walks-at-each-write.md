# hard-link-walks-at-each-write

**Found by** an independent tester (a model).

**How it showed.** An export had a second name in its own folder, and a folder for ads had 5,000 files. 200 lines took 3.5 s in place of 4 ms. `File.createNewFile` on an existing file with a link under ads was blocked, though it writes nothing.

**Cause.** The first fix of [open-file-linked-keeps-old-sink](open-file-linked-keeps-old-sink.md) walked every forbidding entry at each write. For `file:*` that is the whole file system.

**Fix.** Nothing is searched. `HardLinks` checks the names that this process has given. `createNewFile` checks only its own name.

**Cost.** The search also found other programs' links, so [foreign-hard-link-unchecked](foreign-hard-link-unchecked.md) is open. Two tests that used `ln` and `mv` now link and move in the process, and their old cases are that bug's tests.

**Tests.** In `ReadBackTest`: `aWriteToAFileWithABackupSearchesNoFolder`, which can fail only where access times are kept, and `aFileIsCheckedUnderEachOfItsNames`.

**Left as it is.** The tester also measured reads by the byte or char at 2 to 4 times slower since readers keep labels. That is the cost of [child-reader-buffer-unlabelled](child-reader-buffer-unlabelled.md).
