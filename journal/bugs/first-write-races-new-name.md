# first-write-races-new-name

**Found by** an independent tester (a model).

**How it shows.** One thread makes the first labelled write to an open file, while a public one links or moves it into a folder for ads. Both succeeded in over 300 of 400 tries.

**Cause.** The write checked the names and then stored the label. The link or move read the label and then made its name known, which a move of a file with one name, or of a folder, never did.

**Fix.** Each side checks, publishes and checks again, so one sees the other: `LocalExit.startWrite` and `FileNameWeaving.begin`. The first check stays, so that a call that is plainly refused leaves no label and blocks no write. Moves of folders are known while they are under way. The file that a child process writes to gets the second check too.

**Cost.** One more check of the names for each write that raises the label of an open file. One more read of the label for each link or move, which for a folder is a second walk. In a close race both sides may be blocked, and the file keeps the label of the blocked write.

**Test.** `NewNamesTest.aWriteBetweenTheStepsOfARename` and `aWriteBesideALinkOrMove` in `adapters/exits`. The second check for a child process has no test of its own.
