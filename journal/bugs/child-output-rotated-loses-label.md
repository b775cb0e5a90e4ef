# child-output-rotated-loses-label

**Found by** an independent tester (a model).

**How it showed.** A child's output file was renamed while public, and the child was then fed a faith. The renamed file had no label.

**Cause.** The label was stored by the name given at the start, on a new, empty file if there was none.

**Fix.** `ChildOutput` notes the file's identity at the start. It finds the file among the child's descriptors, under its first name, or among the descriptors of the child's
descendants. If it finds none, the write is refused. To keep a descriptor of our own would need someone to close it when the child ends.

**Cost.** A listing of the child's descriptors each time its label rises. Without `/proc`, a child whose output was renamed can be fed only what it has the label for; that was not tested.
The identity is read just after the start, so another file that takes the name in that instant would be mistaken for it.

**Test.** `ReadBackTest.aChildsOutputThatIsRenamedBeforeItIsFed`. It failed without the fix. The finder's script passes.
