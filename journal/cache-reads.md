# Reading a cache without a look at the stack

**The problem.** In a loop of requests that read a labelled Caffeine entry, [184 of 200 samples](goals-check.md#the-heap) were in a walk of the stack. It asked whether the reader was plumbing, which was spared the label.

| Option | Outcome |
| --- | --- |
| Each call announces its class, as for queues | Not built. A cache is also reached as a `Map`, so every map's calls would pay. |
| Do not ask | Chosen. A cache that plumbing writes first has no ledger, so the question was settled once for that cache. |

No label can be lost, since the walk only ever withheld one. Plumbing that reads an application's labelled entry now takes its label.

`StackWalksTest.readsOfACache` finds no walk in four kinds of read, and failed before. The gain was not timed.
A request that lacks the label still walks when it replaces or removes a labelled entry, or asks for the cache's size.
