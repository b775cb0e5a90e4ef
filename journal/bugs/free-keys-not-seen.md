# free-keys-not-seen

**Found by** an independent tester (a model).

**How it shows.** Free keys stay public (a) after `INSERT ... VALUES (lower(?), ?) ON CONFLICT (k) DO NOTHING` has met a secret row, and (b) if a constant default gives the first key column.

**Cause.** (a) Only keys of literals and parameters count as given. (b) Every default is exempt, not only those that nobody can guess.

**Fix.** The analysis knows the defaults of key columns, and the statement that labels free keys computes them and the expressions of `VALUES` again. Keys from
a sequence, a random source or the running clock stay exempt, as in [K22](K22.md). Treating each computed key as "any other" would have labelled all later rows of ordinary tables.

**Cost.** A function in such a key runs twice. A generator of the user's own in `VALUES` therefore leaves a needless tombstone, and one that returns a set fails the statement.

**Test.** `FreeKeysTest.keysUnderAConstantDefaultHaveTheLabel`, the former expected failure, `defaultThatIsComputedLeavesOtherKeysOpen` and
`computedKeyWhoseRowMeetsASecretOneElsewhereHasItsLabel`.
