# Four methods passed a value on without its label

An independent tester (a model) saw each once: `offer` on RxJava's `BehaviorProcessor` and `MulticastProcessor`, `createDefault` on its subjects, and
`ForkJoinTask.invoke` on a task that another request had run.

**Cause.** The advice goes by names of methods, and lacked these.

**Fix.** The first three refuse a labelled value that is not sealed, as `onNext` does. A static initializer may call `createDefault` with anything. `invoke` raises its caller, as `join` does.

**Cost.** A subject that one request makes for itself with a first value is refused too.

**Tests.** `SharedStreamsTest.aSinkOrSubjectTakesLabelledDataOnlyIfItIsSealed` and `StockThreadsTest.whoeverInvokesAFinishedForkJoinTaskGainsItsLabel`.
