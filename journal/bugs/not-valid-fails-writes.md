# not-valid-fails-writes

**Found by** an independent tester (a model), and by seed 710094 of the two-world test.

**How it showed.** A valid `DELETE` failed on PostgreSQL 18 if a row that it left alone broke a `NOT NULL ... NOT VALID`. A change of key failed if the row broke a foreign key that was `NOT VALID`.

**Cause.** Raising a row's label is an update, for which the server checks the row again. The guard expected that only of checks, and in `pmesh.revive` only of a table that refers to itself.

**Fix.** Both count any constraint that is not validated. The label then goes to the table, or to the key's tombstone.

**Test.** `NotValidTest`. Its first case needs PostgreSQL 18 to fail without the fix.
