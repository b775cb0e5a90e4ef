# empty-array-labelled

**Found by** a model that ran graphql-java, whose own copy of Guava shares one empty array.

**How it showed.** `list.toArray(EMPTY)` counted as a write to the constant. One labelled request then raised every later one that made the same call.

**Fix.** An array with no items is never stamped for being lent to a call.

**Test.** `NeedlessLabelsTest.anEmptyArrayThatOnlyGivesToArrayItsTypeHasNoLabel`.
