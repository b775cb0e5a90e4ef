# removed-keys-fill-heap

**Found by** an independent tester (a model).

**How it showed.** 500 empty maps held 130 MB of stamps.

**Cause.** A removed key keeps its stamp, up to 100,000 for each map.

**The first fix was undone.** It gave a map one label for all keys once it had stamped 512, and 32 more for each entry that it ever held at once. That [blocked public requests](in-flight-map-blocks-public.md) within seconds of load, which is worse.

**Fix.** A key's stamp is dropped if the key was absent before its first write and is absent again, and all who added it had all the labels of its writers. Without them the map would answer the same. To drop the stamp of every absent key has three holes:

| Hole | What closes it |
| --- | --- |
| An absence tells something, if a labelled request removed what a lower one had added | The rule above. The JDK's maps report each add, also a framework's |
| A stamp is set before its entry is there | A write by key is registered while it runs, and a sweep passes over its key |
| A reader has its value, and the key and stamp go before it looks | `ConcurrentHashMap.get` holds on to the round in which it began, and each round leads to the stamps of all later ones. The collector frees rounds that no reader holds |

Whether a key is absent is read from the map's bins by hash code, so no code of a key runs and two keys with one hash code keep their stamp.

**Missed at first.** A public `computeIfAbsent` was raised by the key's own stamp before it added the key, and so passed for a labelled writer. An independent tester (a model) showed the leak (swept-key-loses-label). A stamp that raises a reader now stays.

**Not taken.** To drop a key that one request added and then removed under a higher label: `add(ad)` for all, and `remove(ad)` by faith, would leak. To have a reader look twice: it blocks needlessly when a public key changes in between.

**Cost.** Only a map that has lost over half of its stamped keys is tracked. Its writes by key take a lock twice more. Each `ConcurrentHashMap.get`, and each add to a hash map, has one more test of the object's header.

**Left.** A key that is removed under a higher label than it was added with keeps its stamp, up to 100,000, as that absence is data. So do the keys of a `Hashtable` or `WeakHashMap`.
A public and a labelled add of one key that race within the same call count as the labelled one alone.

**Test.** `ChurnTest`, and `SameResultsTest`. Their first form was vacuous: the test's own thread had gained the map's label by passing it to a method in no zone.
