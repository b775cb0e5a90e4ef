# plain-client-launders

**Found by** an independent tester (a model).

**How it showed.** `psql` read a faith through the query engine and inserted it. The row had only the client's source, so ads read it.

**Fix.** A plain client is a peer that gives back all that it was ever sent, and its writes have that label.
So has its `COMMIT` or `ROLLBACK` of a write, since it may have read more, in any session, before it chose. A disconnection has the label of what its own transaction was told.

**Test.** `PlainClientTest`.
