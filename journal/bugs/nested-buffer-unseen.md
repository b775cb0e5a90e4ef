# nested-buffer-unseen

**How it showed.** One request wrote labelled data into a `ByteBuffer` in a shared list. Another took the list's `hashCode`, and was not raised.
So it was with `equals`, with a `CharBuffer` and `toString`, and with a list or a `BitSet` in a list.

**Cause.** The barrier at a call reads the stamp of the outer list. The JDK then asks each item, and those methods had no barrier.

**Fix.** `hashCode`, `equals`, `compareTo` and `toString` of the JDK's buffers and containers have a read barrier, also for what they are compared with.

**Cost.** Nanoseconds of CPU for each of a list's 1,000 unlabelled items, in a zone. Three runs each in turn, on a busy machine. It was not timed on the main job.

| Item | Before | After |
| --- | --- | --- |
| A buffer of 16 bytes, hashed | 17; 16; 16 | 19; 19; 19 |
| The same, compared | 9; 7; 7 | 26; 14; 14 |
| A direct one, hashed | 20; 15; 18 | 42; 24; 24 |
| An `ArrayList` of three, hashed | 9; 6; 8 | 10; 9; 6 |
| The same, compared | 10; 6; 6 | 11; 8; 6 |

**Tests.** `ThroughFrameworksTest.aBufferInAListThatIsHashedComparedOrPrinted` and `aContainerInAListThatIsHashedOrCompared`.
