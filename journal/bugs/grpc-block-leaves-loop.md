# On an event loop, a blocked call's callback ran on another thread

Found by an independent tester (a model). A handler that picked its channel by `loop.currentThread()` got -1 in `onError`, and its request was never answered.

**Cause.** `EventLoop.carry` gave the channel a direct executor. A call that is blocked before it is sent ends on the thread where its block settles.

**Fix.** The channel's executor runs a callback in place on the loop's thread, and otherwise hands it to that. Once the loop is closed it runs in place, so that the call still ends.

**Cost.** gRPC puts its serializing queue in front of an executor that is not its direct one.

**Test.** `EventLoopTest.aCallThatIsBlockedBeforeItIsSentEndsOnTheLoop`.
