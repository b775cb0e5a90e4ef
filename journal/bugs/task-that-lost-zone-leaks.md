# task-that-lost-zone-leaks, stream-on-executor-leaks

**Found by** an independent tester (a model).

**How it showed.** A public request had a task, a thread or a Reactor chain read a cached faith, waited for it, and wrote the faith to a sink for ads.
The task had lost its zone by polling a queue, or never had one, as a library's `Runnable`.

**Cause.** Work in no zone keeps the label of what it reads, and gave it back only through a future. A latch, a join, a parallel stream's merge and Reactor's `block` carry nothing.

**Fix.** Work that is handed on remembers the zone that did so, its `Sponsor`, and passes that to its own tasks and stages. It cannot send in that zone, but all that it gains raises it.
That ends with the request, unless a task handed the work on, since a task may wait after the reply.

**Not taken.** Raising the zone for good. Jobs that are set up in one zone at start would then raise each other.

**Cost.** A request that starts a real worker, or a library's loop, is raised by what that reads for others until the request ends. A zone that the work enters by itself does not raise the sponsor.

**Test.** `WorkInNoZoneTest`.
Four of its five tests were seen to fail without the fix. `aStreamOnAnExecutor` passed, as Reactor gives an `ExecutorService` a `Callable`.
It now uses a bare executor, as the finder did, and was not run without the fix again. The finder's 12 cases are all blocked.
