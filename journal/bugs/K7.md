# A thread local took one request's data to the next

Found by a model that wrote small programs from the manual. A `ThreadLocal` that was not cleared, or an inheritable one that a pool's new thread copied, had no label.

It was mended by an earlier change: a thread's value has the label of the code that set it. [Holders](../unknown-holders.md#thread-locals) says how. A `get` costs 30 ns in place of 4.

**Test.** `ThreadLocalsTest`.
