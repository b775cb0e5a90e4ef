# failed-move-labels-target

**Found by** an independent tester (a model).

**How it showed.** A move of a labelled file threw `FileAlreadyExistsException`, and the public file that was in the way had its label from then on. So did a copy.

**Cause.** The label is noted for the target before the call, so that no reader sees the bytes without it.

**Fix.** The agent throws that exception itself, before it notes anything. To take the note back afterwards could drop the label of another writer.
A move that fails for another reason, such as a lack of permission, still leaves its label on the target.

**Test.** `ReadBackTest.aFileThatIsInTheWayGainsNothing`. It failed without the fix. The finder's script passes.
