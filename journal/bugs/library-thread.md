# A request's task on a library's thread logged and wrote files as public code

Found by an independent tester (a model), with a Netty executor and with a Guava service. Both logged a faith and wrote it to an unlisted file.

**Cause.** A thread that a library starts inherits nothing, as it may be a loop for other requests. For logs and files, no label means public.

**Fix.** Netty had been mended before: the application's tasks carry their zone on any library's executor. Guava's services and Kotlin's
`thread` start a thread for one piece of their caller's code, so the agent now looks past them, and the thread is one that the application started.
Kotlin's is named but was not run.

Two general rules were turned down. Giving every library thread its starter's label would keep an event loop secret for life. Asking whose
`Runnable` the thread has would mistake a pool's worker, if the application's thread factory wraps it. So another library that starts a bare thread for a callback is still not seen.

**Cost.** None.

**Tests.** `StockThreadsTest.aServiceOfGuavasIsAThreadThatItsStarterStarts`, and for Netty `OtherLibrariesTest.aTaskOfAnyLibrarysExecutorIsInTheZoneThatHandedItIn`.
