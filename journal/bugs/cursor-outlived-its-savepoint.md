# A cursor gave rows that were rolled back

Found by an independent tester (a model).

**How it showed.** After `SAVEPOINT`, `INSERT`, `DECLARE` and `ROLLBACK TO`, a `FETCH` gave the inserted row.

**Cause.** The query engine holds a cursor's first rows itself, and closed cursors only at the transaction's end.

**Fix.** A rollback to a savepoint closes the queries that began after it. `CopyTest.aCursorEndsWithTheSavepointBeforeIt`.
