# lru-eviction-unlabelled

**Found by** an independent tester (a model).

**How it showed.** An entry that `removeEldestEntry` moved to another map lost its label.

**Cause.** No call in a method of that name had a barrier, and a key's stamp is on its map.

**Fix.** Only `size()` on the map itself is spared. To use the eldest entry gains its key's label.

**Its cost.** A public request that evicts a labelled entry and uses it is raised.

**Test.** `HoldersTest.anEvictedEntryKeepsItsLabel`.
