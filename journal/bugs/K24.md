# K24

**Found by** the authors of the guard, and listed as a limit. It is open.

**How it shows.** Before enrolment, a migration fills a column with a function that reads faiths, and drops the default. The column is then read under its table's source alone.

**Why there is no fix.** An `UPDATE ... SET x = (SELECT faith ...)`, a program that copies the value, and a member who types the same word into a form all leave the same
rows and the same catalog. Whatever the guard does for one it does for the others. The only label that is right for all is the join of every source, on every
column that has rows from before enrolment. That would leave no such table open to anyone. So what old data holds can only be declared, which is what `sources` is for.

**Test.** `OpenLeaksTest.columnFilledBeforeEnrolmentHasTheLabelOfWhatFilledIt`, expected to fail.
