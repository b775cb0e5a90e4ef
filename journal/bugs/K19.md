# K19

**Found by** the authors of the guard, and listed as a limit. It is open, and no guard can mend it while rows have labels of their own.

**How it shows.** A program reads the faiths and deletes the note of each member who is no Quaker. A lookup of a survivor is public, and tells that its member is one.
The same holds for the keys that an insert leaves free.

**Why there is no fix.** Take a world in which all members are Quakers. The program reads the faiths and makes no further call. To the guard that is the same as a program
which only shows the faiths on a page. In a second world the notes are gone. So to label the survivors in the first world, a read of a faith
must label every table that its service may write, and all rows of it. The weaker rule, that a table takes the label of each zone which does write to it, still leaks in that world, and
one member with an opt-out who deletes a post would close the table to ads.

**What could be done.** For `INSERT ... SELECT` the guard does see the choice, and could raise the floor as for [K20](K20.md). Every copy of a labelled row would then close its whole target table,
which the manual promises not to do. That was weighed and not built. A label for absent keys alone would spare the rows, and needs a new stored label that every range reads.

**Test.** `OpenLeaksTest.loopOfKeyedDeletesLabelsTheSurvivors` and `insertOfKeysThatASecretChoosesLabelsTheOthers`, expected to fail.
