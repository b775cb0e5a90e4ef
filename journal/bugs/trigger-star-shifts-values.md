# A trigger's star could store a label as a value

**Found** as what [the first fix](trigger-stored-label-as-value.md) left.

**How it shows.** A trigger runs `INSERT INTO wide SELECT * FROM notes`. The star brings `pmesh_label` along, into a column of the application's.

**Cause.** Only the width of `NEW.*` and `OLD.*` was compared with the target's.

**Fix.** A trigger's insert that names no columns is refused if it has `TABLE`, or expands any other row.

**Cost.** The rule goes by words, so it also refuses a star in a subquery, and one over a transition table that would line up. Name the columns.

**Test.** `EffectsTest.norDoesACopyOfAnyOtherRow` failed without the fix.
