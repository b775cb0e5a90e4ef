# lost-batch-overwrites-a-later-one

**Found by** an independent tester (a model).

**How it showed.** A `BatchWriter`'s statement for keys 1 and 2 waited for a lock on key 1, and lost its connection. The next batch wrote key 2 and was confirmed. Then the lock came free, and the old statement put its older value over that one.

**Cause.** A batch that commits by itself needs no client to finish, and may wait 600 ms for each lock. The writer freed its keys as soon as it saw the error.

**Fix.** Such a statement cannot pass its last check after a second, and holds all its rows from then on. So a guarded writer admits nothing for a second after an unknown outcome. The queue keeps the rest under its own lock, and a second failure no longer shortens it.

**Left.** A client with no guard has no such deadline. Another writer knows nothing of the lost statement.

**Test.** `BatchWriterTest.aStatementWhoseConnectionIsLostDoesNotOverwriteALaterBatch`.
