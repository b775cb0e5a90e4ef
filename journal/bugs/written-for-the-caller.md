# written-for-the-caller

**Found by** an independent tester (a model). Five places had no label after code with no barriers wrote them for a labelled caller.

| Place | Fix |
| --- | --- |
| Summary statistics that are passed as a consumer | They are stamped from inside |
| A list that a map already has, when a stream groups into that map | The map's containers are stamped with it |
| A builder that a parser's `merge` fills | That argument counts as written |
| `ForkJoinTask.getRawResult` | It gains the task's label |
| A key that a cache2k or Ehcache cache has loaded | To ask a cache with a loader labels its listing |

Four more suspects held with no change: an encoder's second argument, `Vector.copyInto`, a kept view of a cache, and `computeIfAbsent` with a scope of its own.

**Cost.** A labelled hit also labels the listing of a cache with a loader. **Test.** `ArgumentsTest`.
