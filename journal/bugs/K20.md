# K20

**Found by** the two-world test, and listed as a limit.

**How it showed.** An update moved a row to key 10 or 11 by a member's faith. The key that it did not choose was read as absent and public.

**Cause.** A write labelled the rows in its range that it left alone. The keys to which it could have moved a row are in no range. The same held
for a fixed new key under a secret condition, and for a key computed from the row's own secret columns.

**Fix.** A write that sets a key column, and reads another table or a column outside the key, raises the table's floor to the label of all that it read.

**Not taken.** Raising the floor for every labelled write that sets a key. Many tools set all columns, as in `SET id = excluded.id`, and each
would close its table. A key that the program itself computes is [K19](K19.md).

**Cost.** One such write with a secret input closes the table to those who may not see it, until it is corrected. The rule does not ask which
assignment reads the column, so `SET id = ?, n = n + 1` counts too, unless [the key stays](same-key-update-closes-table.md). The two-world test still undoes secret moves, since its programs also choose keys.

**Test.** `IndirectLabelsTest.secretMoveOfARowLabelsTheKeysThatItDidNotChoose` (all five cases failed without the fix) and `moveThatReadsNoSecretLeavesOtherKeysOpen`.
