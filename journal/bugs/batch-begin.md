# A batch that began a transaction was committed, and `setMaxRows` did not limit `RETURNING`

**Found by.** An independent tester (a model), with a script on a real cluster.

**How it showed.** After a batch of `BEGIN` and two inserts, `ROLLBACK` undid nothing. With a limit of two rows, an insert
returned four.

**Cause.** The guard put its own transaction around every batch. And a write's statement gets no limit, as the guard needs
every row's label.

**Fix.** A batch whose first entry is `BEGIN` leaves the transaction to the caller. A transaction that begins or ends in the
middle of a batch is refused, since a part could take effect alone. The limit is applied where the rows are handed over.

**Cost.** None.

**Test.** `BulkTest`.
