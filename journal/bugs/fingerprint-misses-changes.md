# fingerprint-misses-changes

**Found by** an independent tester (a model).

**How it showed.** A cached bean's field went from null to the code 0 with no label. So did a value set on a `Map.Entry`.

**Cause.** Null, 0 and the empty string have one hash code. An entry was opaque.

**Fix.** The look takes in each part's class, and all bits of a `Long`. It opens an entry.

**Test.** `LargeAndMemoizedValuesTest.aValueWithTheHashCodeOfNoneAndAnEntrysValue`.

**Left.** A change from one string to another with the same hash code.
