# former-name-fails-erasures

**Found by** an independent tester (a model).

**How it showed.** A table was renamed, lost its member column and was listed as `none`. Every erasure then failed.

**Cause.** The fix of erase-skips-tables preferred a former name's column, even a missing one, to the present name's entry.

**Fix.** Only a column that the table has goes first.

**Cost.** None.

**Test.** `ErasureTest.oneThatHasLostTheColumnCanBeListedAsNobodys`.
