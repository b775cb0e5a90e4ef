# A queue that is used as a list holds its input

**Found by** an independent tester (a model). It came with the fix for [an outbox that nobody has polled yet](kafka-work-unseen.md).

**How it shows.** A handler runs `if (!kinds.contains(kind)) kinds.add(kind)` on a concurrent queue. The first input is never committed, and the log says why after 30 s. A window of the last ten keys stays ten behind.

**Open.** An outbox that skips duplicates, and one that flushes in tens, make the same calls. [No rule](kafka-input-held.md) that goes by calls tells them apart. These two go by something else, and were worked through but not built:

| Rule | Why not |
| --- | --- |
| Commit past a held input, list it in the offset's metadata, and hand it to the next owner | A registry's input is held for good, so every start would handle it again, and not those after it. Its old output would then overwrite its key's newest: a wrong answer in place of a wait. |
| Read the program's code, and commit if nothing can take an item out | It is sound only for a private queue that is asked nothing but `add` and `contains`. A list that is ever iterated, or a window, has code that takes. |

**Why the fix is not undone.** Before it, a crash lost an outbox's records in silence. Now nothing is lost, and the log names the cure, `Zones.detach`.

**Test.** `BareItemsTest.aRegistryInAQueueHoldsItsInput`, which is expected to fail.
