# streamed-copy-unlabels-name

**Found by** a model that read the fix of [replaced-file-unlabels-name](replaced-file-unlabels-name.md).

**How it showed.** Public code copied a stream over a file whose name was a faith. A listing of the folder was then public. So it was after a copy from another file system provider.

**Cause.** These copies delete the file, which holds its name's label, and make a new one.

**Fix.** Both keep the name's label as the other replacements do. Names that are being made are now also kept in memory, since the inner call clears the folder's note before the outer one has stored its own.

**Cost.** A look at the target's attributes for each such copy.

**Test.** `NamesTest.aNameKeepsItsLabelWhenItsFileIsReplaced`.
