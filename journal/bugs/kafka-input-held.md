# An input waits for an item that is no work

**Found by** an independent tester (a model), once inputs [waited for bare items](kafka-work-unseen.md).

**How it shows.** An input is never committed if its handler or worker adds a new object to a pool, or its worker never enters a zone. If its handler keeps recent items in a blocking queue, it waits until its item is pushed out.
An error in the log names the input and the cure. Nothing is lost.

## Why no rule both loses nothing and never waits in vain

A rule sees only what a program has done so far. Each row has two programs that have done the same, call for call, for as long as one cares to wait.

| So far | In one program | In the other | Chosen |
| --- | --- | --- | --- |
| The handler adds to a blocking queue | It is a list of recent items | A worker starts later and sends them | Wait |
| The worker adds a new object to a queue that handlers poll | It is a buffer for their pool | It is a reply, which the next handler sends | Wait |
| A worker takes the item, changes a field, and asks for more | It counts | It gathers a batch, or a sum to send | Wait |
| The handler polls an empty queue, and adds a new object | It is a buffer for its pool | The next call sends it | Wait |
| The handler leaves a value in a field or a collection | It is a cache | A timer sends it | Commit |

To commit at any time loses the second program's output in a crash. Never to commit holds the first for good. Only the program can say which it is, by `Zones.detach` or by returning a stage.
Where it says nothing, the adapter waits in the shapes that usually mean work, and commits in those that nearly every handler has.

| Also considered | Why not |
| --- | --- |
| Commit once the item has been garbage collected | A worker that gathers keeps a copy or a sum, and not the item. |
| Hand the input over again after a while | The next call leaves the same item. |
| Store the held input in a topic, and commit | Nothing says when it may leave that topic, so every start handles all of them again. |
| Go on past a held input without limit | The service then looks well, and its next rebalance handles days of input again. |
| Commit past held inputs, and list them in the offset's metadata for the next owner | It would free a registry or a window, whose few inputs can come again at each start. But the list has 4 KB and a cache's has no bound, members of earlier releases would drop it, and keyed state cannot count an input twice. It was not built, and [can answer wrongly](queue-as-list-stops-commits.md). |
| Wait in every row | Each handler that caches or counts would stop. |

So the three cannot have one rule. It would have to commit a registry's input (queue-as-list-stops-commits) and a pool's (this bug), and keep an outbox's (kafka-work-unseen), and the table's first row has one history for both kinds.
Only a rule that needs no such choice is left: keep every input that has left anything in memory, for as long as that is there. For a counter that is all input for ever.

**Test.** `BareItemsTest` has the choices of the first four rows.
