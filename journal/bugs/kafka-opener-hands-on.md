# An input did not wait for what its item's worker handed on

**Found by** an independent tester (a model).

**How it showed.** A worker opened a sealed item, and gave it to a pool or sealed it into a second queue. After a kill there was no output, and the input did not come again. The manual said that it would.

**Cause.** A `Job` knew only of its own thread's sends.

**Fix.** The zone that opens an item belongs to its job, which hears of tasks and items as a call does. An item follows the jobs in a loop, since retries make long chains.

**Not taken.** Giving a job's work to each of its calls, which is quadratic for a batch. Following the items that another handler's call queues after it has opened one:
calls that each empty a queue and then add to it would never be committed. Such a call's tasks are waited for.

**Test.** `QueuedItemsTest`.
