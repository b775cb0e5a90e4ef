# log4j-socket-sends-context

**Found by** an independent tester (a model).

**How it showed.** Log4j's socket appender sent a faith from the context to a collector for ads.

**Cause.** It was taken for an appender that writes at once to the log. The socket was checked only under the thread's zone, which lacked the context's label.

**Fix.** An appender with a socket gets only public events whole. And any socket that an event is written to is checked under the event's label.

**Test.** `LogContextsTest.anAppenderThatSendsGetsOnlyPublicEventsWhole`. The second check has no test of its own.
