# hard-link-names-pile-up

**Found by** an independent tester (a model).

**How it shows.** A program publishes files by link and delete. Rounds of 500 files took 1.8 to 15 s of CPU, in place of about 0.2 s. 80,000 links kept 11 MB of heap.

**Cause.** The fix of [hard-link-walks-at-each-write](hard-link-walks-at-each-write.md) brought this. `HardLinks` never drops a name, and a labelled write to a linked file looks at every name that its inode number has had. ext4 reuses those numbers at once.

**Fix.** A labelled write drops the file's dead names, and so does a sweep of all files, after 1,024 links and moves or as many as there were names left. Nothing is dropped while a link or move of the file is [pending](hard-link-rename-race.md). Nor while the file has a name that is not accounted for, as a dead name may come back with its folder.

**Cost.** The link or move that starts a sweep waits for one look at each kept name. Names of files that still exist stay in memory. If all of a file's known names are away during a sweep, they are forgotten, which is the documented gap of links that move with their folder.

**Tests.** In `HardLinksTest`: `aWriteForgetsTheNamesThatAreGone`, `namesThatAreGoneDoNotPileUpWithoutWrites`, `aNameThatIsAboutToAppearIsKept` and `aNameThatComesBackWithItsFolder`.
