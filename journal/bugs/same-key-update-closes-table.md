# same-key-update-closes-table

**Found by** an independent tester (a model), with a script on a real cluster.

**How it showed.** `UPDATE t SET id = 1, v = 1 WHERE id = 1 AND v = 0` on a secret row gave the whole table that label. Mappers that set every column write this.

**Cause.** The fix of [K20](K20.md) took every assignment of a key column for a move.

**Fix.** It is none if each key column gets the literal or the parameter's value to which the statement's range fixes it, with the same casts, or its own value, or its own `excluded` value in a conflict on the key.

**Left.** Spellings that differ between `SET` and `WHERE` still count as a move. So does a real move to a key that the caller gives, where a label on that one key would do.

**Cost.** None.

**Test.** `IndirectLabelsTest.keyThatIsSetToItselfIsNoMove`.
