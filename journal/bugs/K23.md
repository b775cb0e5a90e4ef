# K23

**Found by** the authors of the guard, and reproduced by an independent tester (a model).

**How it showed.** A rollback that a faith chose ended in 08007, and the row was public for good. The same happened, with another error, if the `ROLLBACK`
or `COMMIT` itself found the connection broken.

**Cause.** The labels follow the rollback in a second transaction, which was tried on the same connection only.

**Fix.** `Arrears` goes on trying over the spare connection, also on a new primary, until it succeeds or the guard is closed. A rollback waits 10 s for that, and
throws 08006 if the rows have their labels and 08007 if not yet. If a migration has made the rows unfindable, their table takes the label.

**Not taken.** Committing a pending label before the rollback. It needs a new format, and only moves the gap: the process can as well die just before that commit.

**Still open.** If the process dies, or its guard is closed, before the labels are written, the rows lack them. An error is logged in the second case.
A process that dies after reading the secret and before its next call leaves the same rows whichever end it would have chosen, and no guard can record that call.

**Cost.** A thread for each such transaction while the database is away. Each try may keep the spare connection for a second while it waits for a lock.

**A wrong guess.** The first test seemed to pass without the fix. It waited for a future outside any zone, and the agent carried that future's label into the next read.

**Test.** Three in `IndirectLabelsTest`, from `secretRollbackLabelsItsRowsThoughTheConnectionBreaks` on. All failed without the fix, the first two at their error's code.
None has a failover. `OpenLeaksTest.secretRollbackLabelsItsRowsThoughItsGuardEnds` shows the rest.
