# free-keys-not-seen

**Found by** an independent tester (a model).

**How it shows.** Free keys stay public (a) after `INSERT ... VALUES (lower(?), ?) ON CONFLICT (k) DO NOTHING` has met a secret row, and (b) if a constant default gives the first key column.

**Cause.** (a) Only keys of literals and parameters count as given. (b) Every default is exempt, not only those that nobody can guess.

**Still open.** Nothing was tried. Treating each such key as "any other" would label all later rows of ordinary tables, so the key's value has to be worked out.

**Test.** The expected failure `FreeKeysTest.keysUnderAConstantDefaultHaveTheLabel`, for (b). None for (a).
