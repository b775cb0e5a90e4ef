# hard-link-rename-race

**Found by** an independent tester (a model).

**How it shows.** While the process renamed its own link within a folder for ads, one labelled write passed, and its bytes were under ads. Also, an open export that had lost its first name was blocked needlessly in 17 of 300 runs, when its permitted link was renamed during writes. That block came with the fix of [hard-link-walks-at-each-write](hard-link-walks-at-each-write.md).

**Cause,** by reading. `HardLinks.forbidden` copies the names and then looks at each. A rename in between leaves none that leads to the file.

**Fix.** A link or move is pending from before the system call until after it. None begins or ends while a check looks at that file's names. The check takes a pending target as there, and counts a name that is being moved once. So it never has to look again.

**Cost.** Checks of one linked file take turns. A write is blocked during a link or move to a forbidden place, even one that then fails.

**Tests.** `HardLinksTest` in `core/enforcer` stops between the steps: `aForbiddenLinkThatIsBeingRenamed` and `aPermittedLinkThatIsBeingRenamedIsNoUnknownName`. `ReadBackTest.aLinkOrMoveThatFailedBlocksNothing` shows that a failed call ends.
