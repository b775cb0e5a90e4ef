# removed-keys-fill-heap

**Found by** an independent tester (a model).

**How it showed.** 500 empty maps held 130 MB of stamps.

**Cause.** A removed key keeps its stamp, up to 100,000 for each map.

**Fix.** A hash map has one label for all keys once it has stamped 512, and 32 more for each entry that it ever held at once. To drop the stamps of absent keys was rejected: a stamp is set before its entry is there, and an absence can tell something too.

**Its cost.** A small map whose keys come and go has one label sooner.

**Test.** `SameResultsTest`.
