# child-input-listed-late

**Found by** a model that read the code. A child's input file was moved into a listed place and given a faith. The child's output had no label.

**Cause.** The file was known by the name that it had at the start.

**Fix.** The service keeps the file open while the child runs, and asks that for the label. Its own writes to the file are checked against the command.
Another service's are not: there the child is a reader of the place, as it would be if it had been given the name. To pass every input through a pipe was tried earlier, and broke children that seek.

**Cost.** A descriptor and a waiting thread for each such child. **Test.** `ChildrenTest.anInputThatIsMovedIntoAListedPlaceIsStillTheChilds`.
