# open-file-linked-keeps-old-sink

**Found by** an independent tester (a model).

**How it showed.** An open, still public file got a hard link in a folder for ads, and its first name was deleted. A request with religion then wrote the faith to it.

**Cause.** `checkNameNow` asks `/proc/self/fd`, which knows only the first name.

A file that kept both names leaked in the same way, as did a child's output file.

**Fix.** `HardLinks` remembers the names that this process gives a file by a link or a move. Before labelled code opens or writes a file with several names, it checks each of those that still leads to the file. An open file that has lost its name, and has one that is not known, is checked against every `file:` entry. Other links of other programs stay open as [foreign-hard-link-unchecked](foreign-hard-link-unchecked.md).

**Cost.** Two more `stat` calls for each labelled write, one more for each remembered name, and one for each move. The names are kept until the process ends. If an open file is deleted while a backup by hard link remains, its labelled writes are blocked wherever any `file:` entry forbids them.

**Tests.** `AfterTheScopeTest.anOpenFileThatIsLinkedElsewhereAndLosesItsFirstName`, and in `ReadBackTest`: `aFileIsCheckedUnderEachOfItsNames`, `aChildsOutputThatIsLinkedElsewhere`, `anOpenFileWhoseOtherNameIsMoved`, `anOpenFileThatIsLeftWithOnlyAnUnknownName` and `anOpenFileThatIsLeftWithOnlyAPermittedName`.

**Wrong guess.** A first fix searched the forbidden places for the other names: see [hard-link-walks-at-each-write](hard-link-walks-at-each-write.md).
