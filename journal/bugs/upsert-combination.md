# An upsert stored two categories that its table may hold only apart

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** With a rule against city and age together, an upsert from a zone with age onto a row with city succeeded,
and so did an insert into a table whose source is city. Every later read of the row was blocked.

**Cause.** Only the label that the writer brought was checked against the table. Writes whose result tells nothing skipped
the later check of the rows.

**Fix.** The first check now includes the table's source and floor, and the sources of the written columns. After the write,
each distinct label that the rows now have is checked against the table (`Holdings`), and again at the commit. Rows are
judged one by one, since joining them would block a batch that touches a city here and an age there. A commit that raises
rows looks at their labels first, and so does a rollback, which would otherwise give a row the forbidden pair right after the
block.

A written column's source counts only if the table may hold it by itself. Without that exception, nobody could empty a column
after a tightening had closed it.

**Cost.** A batch of inserts into a table with purposes that cannot be combined takes a round trip for each entry, since the
driver's pipeline has room only for 62 characters of a label. An insert into a table whose source or floor it may no longer
hold is blocked.

**Test.** `CombinationsTest`.
