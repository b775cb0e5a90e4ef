# Sources do not follow an indirect copy

**Found by** an independent tester (a model).

**How it showed.** A superuser copied `religion` to a column of the same name with `EXECUTE`, with a loop in a procedure, or through a temporary table. There was no warning, and ads read it. Once, the same was seen for a table that was filled before its enrolment.

**Cause.** `pmesh.borrow_sources` wanted the other table's name in the writing statement. A table that is not enrolled has no trigger.

**First fix, for one transaction.** The text came to include the prepared statements and the bodies of the functions that it names. If it names a function, a view or a table that is not enrolled, the transaction's locks alone say which tables lend.
Going by the locks for every statement would give sources to like-named columns of each table that a plain script fills.

**Cost.** Such a statement also takes sources, for good, from tables that its transaction read for another reason. Each write past the guard looks at `pg_locks` once more.

**What that left open.** Locks end with their transaction, and a table that is not enrolled has no trigger and no place for sources. The lock of a `RETURNING` in another statement is that of any write, so it counts only if the text names its table.

**Fix.** Every such write needs a [declared label](../declared-writes.md), and `borrow_sources` is deleted. A table that is filled before its enrolment has the source that its owners approve. If it replaces another, its new columns need sources too.

**Test.** In `DeclaredWritesTest`, `aCopyBetweenColumnsOrThroughAnotherTransactionIsRefused` and `aTableThatIsRebuiltBeforeItsEnrolment...`. Both fail at 87e1fe6a.
