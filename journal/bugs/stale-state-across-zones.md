# A value that another zone had read could undo an update

**Found by** the author of [the earlier fix](catch-up-between-get-and-put.md), by reading.

**How it showed.** One zone read no count, another instance stored 10, and a second zone's `put` of 1 succeeded at its second try.

**Cause.** The check went by what the writing zone had read, and that one had read nothing.

**Fix.** Once anybody has read a state, a key that another writer changes can be written only by a zone that has read that key since. To let any zone's read lift that would have let a bystander's read pass the stale value.

**Cost.** After a second writer, code that writes such a key without reading it is refused until it reads, or the state is opened again.

**Test.** `StateOwnerTest.aValueThatAnotherZoneReadBeforeACatchUpCannotUndoAWrite`.
