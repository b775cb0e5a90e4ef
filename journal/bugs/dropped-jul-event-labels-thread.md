# dropped-jul-event-labels-thread

**Found by** an independent tester (a model).

**How it showed.** Code in no zone logged a labelled queue at a level that the logger took and its handler did not. Nothing was written, yet the thread's later public requests were blocked.

**Cause.** `JulEvents.divert` renders whatever the logger takes. It came with the fix that labels a logger's argument in no zone, which stays, as that was a leak.

**Open.** There was no time to try a fix.

**Test.** `AfterTheScopeTest.anEventThatNoHandlerWrites` is expected to fail.
