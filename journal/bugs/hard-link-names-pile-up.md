# hard-link-names-pile-up

**Found by** an independent tester (a model).

**How it shows.** A program publishes files by link and delete. Rounds of 500 files took 1.8 to 15 s of CPU, in place of about 0.2 s. 80,000 links kept 11 MB of heap.

**Cause.** The fix of [hard-link-walks-at-each-write](hard-link-walks-at-each-write.md) brought this. `HardLinks` never drops a name, and a labelled write to a linked file looks at every name that its inode number has had. ext4 reuses those numbers at once.

**Open. No fix was tried.** A name is recorded before the link or move, and nothing tells when that has ended. So a dead name looks like one that is about to appear, and dropping the latter would leak. A fix must keep names as pending until the call ends, and drop only settled ones.

**Test.** None yet.
