# A backup overwrote the only live copy, and an older copy a folder that was started by hand

Also hand-started-folder. **Found by** reading: it is what [backup-outvotes-a-copy](backup-outvotes-a-copy.md) left.

**How it showed.** With one copy empty, the keepers ranked the other two by term and length. A backup that had run under `postgres --single` has a longer log and no note of that run, so it won.
A folder that was moved and then started by hand has no term, so it lost to a copy that lacked its commits. Either way the loser was overwritten.

**Cause.** Three earlier fixes each added a sign by which to guess the better folder. No sign can do: a tried-out backup and a moved primary that served by hand have the same files.

**Fix.** The keepers no longer guess. With fewer than two copies in place, `Election.isContested` holds the election if a loser ends elsewhere than the winner, and either is in place or has no known term. The operator chooses by taking the losers' data away.

**Not taken.** Comparing the logs themselves would settle the case where one is a prefix of the other. But the record at the shorter one's end has mostly been recycled from the longer.

**Cost.** After two of three folders were moved or lost at once, one more step for the operator. A move of all three, a restore into empty folders and any single disk still need none.

**Tests.** `RulesTest.noTripleOfDisksOverwritesACommitThatOnlyALoserHas` plays every triple of six kinds of folder. `StrangeCopiesTest` has three cases on real servers; two of them had expected the guess, and now expect the wait and the same rows.
