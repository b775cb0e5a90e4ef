# The report of a late input showed a thread's name

**Found by** an independent tester (a model).

**How it showed.** A handler named a thread `mail-` and a faith. When that was slow, a log for ads got "has waited 10 s for a task (the thread mail-quaker)".

**Cause.** The report is logged as public, so that it is never withheld, and it took the name for a constant.

**Fix.** It names the class that started the thread.

**Test.** `AwaitedWorkTest.aYearBringsAnErrorAndNoCommit`.
