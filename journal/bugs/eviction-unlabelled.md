# eviction-unlabelled

Open, rank 1.

**Found by** an independent tester (a model). A labelled `put` pushes a public entry out of a bounded `LinkedHashMap`. A public request then misses that key, and has no label.
It learns that some request stored a new key, or kept another one in use. It learns no value, and no key that it did not store itself.

**Cause.** The JDK removes the entry, and only the key that was put is stamped.

**A fix was built and undone.** It stamped the evicted key with the label of the request that put. Whoever missed that key gained the label, stored the entry again under it, and so evicted a further public key.
A cache of 100 entries served 5,000 requests, one in a hundred labelled, whose keys no public request used. Both kinds drew from 1,000 keys, the first far more often.

| Public requests that were raised | First 1,000 | Second | Third | Fourth | Fifth |
| --- | --- | --- | --- | --- | --- |
| As it is | 0 | 0 | 0 | 0 | 0 |
| With that fix | 23 | 81 | 192 | 302 | 461 |

Labels only rise, so this ends with the whole cache closed. Members' ids would spread from key to key in the same way.
Nor was it sound: a labelled `put` into a map that is not full makes a later public one evict. Only one label for the whole map covers that.

**What to do.** Keep labelled and public entries in separate caches.

**Test.** `BoundedMapsTest.anEntryThatALabelledRequestPushedOut` is expected to fail.
