# weak-keys-call-hashcode

**Found by** an independent tester (a model).

**How it showed.** A cache with `weakKeys()` threw from its key's `hashCode`, which it never calls itself.

**Cause.** `Ledger` asked every key for it.

**Fix.** It goes by identity where the cache does.

**Its cost.** None.

**Test.** `SameResultsTest`.
