# open-file-linked-keeps-old-sink

**Found by** an independent tester (a model).

**How it showed.** An open, still public file got a hard link in a folder for ads, and its first name was deleted. A request with religion then wrote the faith to it.

**Cause.** `checkNameNow` asks `/proc/self/fd`, which knows only the first name.

A file that kept both names leaked in the same way, as did a child's output file.

**Fix.** Before labelled code opens or writes a file, `HardLinks` asks how many names it has. If it has any besides the one that is checked, the places that forbid the label are searched for it, and each name found is checked. So links that other programs made count too. A folder that this process may not list is not searched.

**Cost.** Two more `stat` calls for each labelled write. Each such write to a file with several names walks the forbidden places.

**Tests.** `AfterTheScopeTest.anOpenFileThatIsLinkedElsewhereAndLosesItsFirstName`, and in `ReadBackTest`: `aFileIsCheckedUnderEachOfItsNames`, `aChildsOutputThatIsLinkedElsewhere` and `anOpenFileWhoseOtherNameIsMoved`.

**Wrong guess.** A first version remembered a search that found nothing. Another program can move a link into a forbidden place without changing the count, so nothing is remembered.
