# reopened-enforcer-hides-memory

**Found by** an independent tester (a model), in the fix of [K25](K25.md).

**How it showed.** A service closed its enforcer and connected another in the same JVM. `apply` took that for a restart, and a value in a static cache went to a forbidden sink.

**Cause.** The roots took an enforcer's life for that of its process, though labelled data outlives it.

**Fix.** An enforcer that closes outside the JVM's shutdown says so in its last counts, and leaves a shutdown hook that reports the end of the process. Until then it counts as running.
A first fix only had the JVM keep the first version for later enforcers. That missed an `apply` between the close and the next connect.

**Cost.** One more field in the counts, which older readers ignore. Such a process makes new connections as it exits, and waits up to 5 s for the audit. If that report is lost, or the process is killed first,
each later growth of a source that reached its service needs `--memory` ([K67](K67.md)). `--unrecorded` does not do, since an owner may have given it for another enforcer.
Data that a process hands from one service's enforcer to another's is in no flow, so its onward copies are not followed (K11).

**Test.** `EarlierCopiesTest.aProcessThatOutlivesItsEnforcerCountsUntilItEnds`, seen to fail without the fix, and `aNewEnforcerInTheSameProcessIsNoRestart`, part of which was expected to fail before.
Three cases there had taken a close within the test's JVM for a stop. Two now use a service that runs only in a process of its own, and one waives memory.

The finder's script was not run again.

The report of a process's end has since been deleted, with its test. [The process's label](../process-label.md) passes from one enforcer to the next, and the second test shows that.
