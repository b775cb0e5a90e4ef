# guava-timed-get-labels-waiter

**Found by** an independent tester (a model).

**How it showed.** A request with religion gave a lambda to a `listeningDecorator` pool. Other code's `get` on the future timed out. A public zone was raised by that, and a thread in no zone had all its later public requests blocked.

**Cause.** Guava calls the future's `toString` for the exception's message, and `Futures.ShowTask` labels whoever does so. It came with the fix that labels a waiting future's text, which stays, as that was a leak.

**Fix.** When Guava's `get` asks for the text and the waiter lacks the label, `ShowTask` gives a text without the task, and no label. Any other `toString` labels its caller as before.

**Cost.** That waiter's `TimeoutException` does not name the task.

**Tests.** In `AfterTheScopeTest`: `aWaitForGuavasFutureThatTimesOut` and `aTimeoutShowsTheTaskOnlyToAWaiterThatHasItsLabel`.

**Wrong guess.** The first test never showed this bug. Its executor was a lambda, so the future had no label, which was [a leak](guava-timeout-shows-unmarked-task.md), and the waiter gained one from the concurrent queue that held the future. It now has a real pool and a plain queue, and fails without the fix.
