# read-races-rewrite

**Found by** a model that read the code. In a `stateless` place, another program's bytes were read as public if a service rewrote the file during the read.

**Cause.** The reader asked for the stamp only afterwards, and found the rewriter's.

**Fix.** It also asks before. Bytes from a file that had no stamp then have its place's label. To ask only whether the file had foreign bytes before would have missed a program and a service that both write during one read.

**Cost.** One more system call for each read in a listed place, until a stamp has been seen. A read that overlaps a service's first write gains a label too many. **Test.** `StampsTest`, which races the two 20 times.
