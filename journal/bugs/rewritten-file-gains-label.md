# A public file gained its place's label when a service wrote it anew

**Found by** an independent tester (a model).

**How it showed.** A second `Files.writeString` to a public file in a matchmaking folder restricted it to matchmaking for good. So did a line after a program had emptied the file, as logrotate's `copytruncate` does.

**Cause.** Opening a file to replace it changes its time before the first write, which then found the [seal](K18.md) broken.

**Fix.** An empty file holds nobody's bytes. A writer does not raise it, and nor does a read that gave nothing. A read that gave bytes still counts the broken seal, as the file may have been emptied since.

**Mended later,** as [read-races-rewrite](read-races-rewrite.md). A reader asks after its read. If a service empties the file and writes to it between the two, bytes of a program with no enforcer pass under the file's own label.

**Test.** `ForeignFilesTest.aPublicFileThatAServiceWritesAnewStaysPublic`.
