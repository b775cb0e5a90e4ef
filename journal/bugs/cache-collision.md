# Cache entries lost their label when keys' hashes collided

Found by an independent tester (a model). In a cache from pairs of members to a `Boolean`, 55 of 1,884 entries with religion read as public.

**Cause.** The ledger has one record for each hash code, and trusted its label if the value that was read is the very object that was last
written. `TRUE` is the same object under every key. So a public `TRUE` under a colliding key took the label off a secret one.

The same mistake was in `Ledger.holds`, which tells a hit from a load in other libraries' caches: a secret load was not recorded if a colliding key had that value.

**Fix.** The ledger remembers, weakly, which value objects have been written with a label. When one comes back under a hash, the record gets
the label of all that was written under that hash. `holds` also compares the key.

The finder suggested a weak reference to the key. That fails for a cache that compares keys by identity, and makes a label depend on when
the collector ran. It is used only in `holds`, where a cleared reference means a label too many.

**Cost.** Up to 90 bytes more for a labelled entry, by estimate. A labelled `put` took 490 ns on a busy machine, where 140 ns had been measured.
A shared value that is written again under a hash that has held a secret keeps that label.

**Left as it is.** A cache whose first write comes from the mesh or a guarded client still counts as theirs for good. Asking again would put a
look at the stack into every check, as `Gate.target` is such a cache. The only way found to get an application's cache there is to hand a
Guava `LoadingCache` itself to the mesh as a `Function`; that was read, not run.

**Tests.** `SharedCachesTest.keysWithOneHashKeepTheirLabelsWhenTheyShareAValue` and `OtherLibrariesTest.aLoadIsRecordedAlsoIfAKeyWithTheSameHashHasThatValue`.
The second failed at first for another reason: an older test raises all of cache2k for the rest of the process. That one is now ordered last.
