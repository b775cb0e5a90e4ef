# `touch whole` did not bring a shard back

Found by an independent tester (a model).

**How it showed.** Both keepers took the file, and chose no primary.

**Cause.** The survivor had promised the dead primary to hold no election without it.

**Fix.** The operator's word ends that promise.

**Cost.** None.

**Test.** `RulesTest.operatorsWordEndsTheWaitForAPrimaryThatWasAlone`.
