# move-over-link-loses-label

**Found by** an independent tester (a model).

**How it showed.** A file that was moved over a symbolic link had no label. Nor had what an asynchronous channel read if it was opened before the write.

**Cause.** The label went to the link's old target. The channel was asked only when it was opened.

**Fix.** The label is [stored with the file](K18.md), and a new name is no longer followed. Each asynchronous read gains the label as it starts.

**Cost.** A write between the start of an asynchronous read and its system call is still missed.

**Test.** `ReadBackTest.aFileThatIsMovedOverALink` and the one after it.
