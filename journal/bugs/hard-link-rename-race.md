# hard-link-rename-race

**Found by** an independent tester (a model).

**How it shows.** While the process renamed its own link within a folder for ads, one labelled write passed, and its bytes were under ads. Also, an open export that had lost its first name was blocked needlessly in 17 of 300 runs, when its permitted link was renamed during writes. That block came with the fix of [hard-link-walks-at-each-write](hard-link-walks-at-each-write.md).

**Cause,** by reading. `HardLinks.forbidden` copies the names and then looks at each. A rename in between leaves none that leads to the file.

**Open. No fix was tried.** The tester suggests counting the starts and ends of links and moves, and looking again if one overlapped.

**Test.** None yet, as it has shown only in a race.
