# removed-keys-fill-heap

**Found by** an independent tester (a model).

**How it showed.** 500 empty maps held 130 MB of stamps.

**Cause.** A removed key keeps its stamp, up to 100,000 for each map.

**It is open. The first fix was undone.** It gave a map one label for all keys once it had stamped 512, and 32 more for each entry that it ever held at once. That [blocked public requests](in-flight-map-blocks-public.md) within seconds of load, which is worse.
To drop the stamps of absent keys was rejected: a stamp is set before its entry is there, and an absence can tell something too. 

To fold only those into one stamp fails too. If a look-up reads that stamp, public requests are blocked as before. If it does not, a reader that got its value just before the removal finds no stamp, since it looks afterwards.
A sound way needs a reader that looks again, and a record of which writers are still running. It has not been built.

**Test.** `SameResultsTest`, as an expected failure.
