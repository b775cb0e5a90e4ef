# Sources do not follow an indirect copy (partly open)

**Found by** an independent tester (a model).

**How it showed.** A superuser copied `religion` to a column of the same name with `EXECUTE`, with a loop in a procedure, or through a temporary table. There was no warning, and ads read it. Once, the same was seen for a table that was filled before its enrolment.

**Cause.** `pmesh.borrow_sources` wanted the other table's name in the writing statement. A table that is not enrolled has no trigger.

**Fix, for one transaction.** The text now includes the prepared statements and the bodies of the functions that it names. If it names a function, a view or a table that is not enrolled, the transaction's locks alone say which tables lend.
Going by the locks for every statement would give sources to like-named columns of each table that a plain script fills.

**Cost.** Such a statement also takes sources, for good, from tables that its transaction read for another reason. Each write past the guard looks at `pg_locks` once more.

**Still open.** Locks end with their transaction, and a table that is not enrolled has no trigger and no place for sources. The lock of a `RETURNING` in another statement is that of any write, so it counts only if the text names its table.

**Test.** All seven cases of `RestoredTablesTest.anIndirectCopyKeepsItsSources` failed without the fix. `anIndirectWriteOfOtherDataGetsNoSources` has what must stay open. `aCopyThatTakesTwoTransactionsKeepsItsSources` is expected to fail.
