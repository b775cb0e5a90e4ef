# entry-set-value-unlabelled

**Found by** an independent tester (a model).

**How it showed.** A value from `Map.Entry.setValue` had no label in a copy of `values()`, or as the result of `put`.

**Cause.** Only the public methods of three maps looked for an entry's stamp.

**Fix.** Each load of a value does, in all five maps whose entries have no way back to them, and in all their inner classes.

**Its cost.** A test of one bit at each such load.

**Test.** `ContainersTest` pairs each writer with each reader of 14 kinds of map and 22 of collection.
