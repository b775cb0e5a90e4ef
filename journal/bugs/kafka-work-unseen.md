# An input does not wait for a bare item, or for what a library repeats

**Found by** an independent tester (a model).

**How it shows.** A handler adds a plain value to a worker's queue, or sends from `Flux.interval`. After a kill there is no output, and the input does not come again. A stock consumer loses these too.

**Why it is open.** No rule that was weighed tells these from things that never end:

| Rule | Why not |
| --- | --- |
| Wait until a bare item is taken | A buffer that goes back to its pool, or a list of recent events, would stop the commits. And taken is not sent. |
| Wait only on queues that a worker blocks on, until it comes back for more | Workers block on pools of buffers too. One that gathers a batch comes back before it has sent. |
| Wait for a library's periodic tasks | A client that is made on first use would stop the commits with its heartbeat. |

**Meanwhile.** Seal the item, or return a stage from `startAsync`.

**Tests.** `QueuedItemsTest` and `ErrandsTest` expect the failures.
