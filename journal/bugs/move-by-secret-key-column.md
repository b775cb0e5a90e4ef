# move-by-secret-key-column

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** With the key `(slot, faith)`, an update set `slot` by the row's faith. The slot that it did not choose was read as absent and public.

**Cause.** The fix of [K20](K20.md) exempted all key columns. A lookup may use only the first, and so lacks the sources of the others.

**Fix.** A later key column is exempt only if the sources of the table and of the first column cover its own.

**Cost.** Such a move labels the whole table.

**Test.** `IndirectLabelsTest.moveByASecretKeyColumnLabelsTheKeysThatItDidNotChoose`.
