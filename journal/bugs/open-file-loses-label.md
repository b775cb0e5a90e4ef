# open-file-loses-label

**Found by** an independent tester (a model).

**How it showed.** A file had no label if it was deleted on close, renamed or linked while public, or read through a bare descriptor.

**Cause.** `Contents` went by the path at which a file was opened, and only if a file was still there.

**Fix.** An open file's present name comes from `/proc/self/fd`. A deleted file has a label under its last name. Both names of a hard link share one, also while it is public.

**Not taken.** The inode as the key, for the reason in K18.

**Cost.** Once any file has a label or a new hard link, each read of a file that has neither costs one more system call. It was not measured.

**Left.** Without `/proc`, as on macOS, the rename and the descriptor still lose the label; the tests run on Linux and cannot show it. A link that another process made is K18.

**Test.** Four cases of `ReadBackTest`, from `aScratchFileThatIsDeletedOnClose` on.
