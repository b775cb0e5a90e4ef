# reinsert-tree

**Found by** the authors of the guard.

**How it showed.** After a labelled delete, `INSERT INTO tree VALUES (2, 1), (1, NULL)` failed with 23503. PostgreSQL takes it.

**Cause.** A new row takes in its key's tombstone by an update of its own, and that checks the foreign key at once, before the parent is there.

**Fix.** In a table that refers to itself, `pmesh.revive` leaves the label in the key's tombstone if that update fails so. Reads of a row join its tombstone, and a row that
moves now takes it along. The statement's own check of the key still runs.

**Cost.** A subtransaction for each such row. A read of permitted rows that meets one is blocked, where it would leave the row out.

**Test.** `TombstoneTest.childAndParentCanReturnInOneStatement`, the former expected failure.
