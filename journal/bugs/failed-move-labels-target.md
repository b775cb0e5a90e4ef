# failed-move-labels-target

**Found by** an independent tester (a model).

**How it showed.** A move of a labelled file threw `FileAlreadyExistsException`, and the public file that was in the way had its label from then on. So did a copy.

**Cause.** The label is noted for the target before the call, so that no reader sees the bytes without it.

**Fix.** The agent throws that exception itself, before it notes anything. To take the note back afterwards could drop the label of another writer.
For any other failure, the label of each copy or move is kept apart while it is under way. It is dropped if the call fails and the target has the same inode, change time and size.

**Open.** A source whose label is only in memory still leaves it on the target. Its note is shared with its open streams, so it has to be under the new name before the move.

**Test.** `ReadBackTest.aFileThatIsInTheWayGainsNothing`. It failed without the fix. The finder's script passed after the first part.
`aFileThatWasNotReplacedAfterAllGainsNothing` failed without the second. `OpenBugsTest.aFailedMove` is expected to fail for a log, which is all that such a file now takes. For a while it failed only because of its place's label.
