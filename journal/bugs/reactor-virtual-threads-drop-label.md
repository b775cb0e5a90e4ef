# reactor-virtual-threads-drop-label

**Found by** an independent tester (a model).

**How it showed.** In a Boot service on JDK 25 with `spring.threads.virtual.enabled=true`, a step after `publishOn` or `subscribeOn` with `Schedulers.boundedElastic()` ran with no zone and no label.
A faith reached a log for ads, an unlisted file, and through a cache the caller `ads`. JDBC in such a step was refused with `NO_ZONE`.

**Cause.** With virtual threads that scheduler starts a thread for each task, with no pool of the JDK's under it. `OtherExecutors` wrapped only the application's tasks, and these are Reactor's.
`Threads` took the thread for a pool's, and gave it nothing.

**Fix.** `OtherExecutors` gives Reactor's task a ticket as it is scheduled, the same as on the JDK's pools: the zone for a task that runs once, and the label for a periodic one.
A task that is cancelled or rejected is no longer waited for. Inheriting at the thread's start would be wrong, as a queued task's thread is started by the task before it.

**Cost.** One ticket for each task, not measured. The fix names a class of Reactor's, which is there from 3.6.1 to 3.9. In 3.6.0, older than the tested versions, it has another name, so the fix does not apply.
Another library's scheduler that runs its own tasks with no pool of the JDK's would need the same. None was tried.

**Tests.** `ReactorThreadPerTaskTest`, on JDK 21 and later. All six failed without the fix.
