# read-line-has-no-label

**Found by** an independent tester (a model).

**How it showed.** On JDK 25, `RandomAccessFile.readLine` gave a file's text without its label.

**Cause.** There it calls no public `read`, and only those had advice.

**Fix.** `readLine` has the advice too. It costs one more look-up for each line.

**Test.** `ReadBackTest.eachWayToReadGivesTheLabelOfThatFileAlone` reads that way, but can show the bug only on such a JDK. The finder's script ran on 25.
