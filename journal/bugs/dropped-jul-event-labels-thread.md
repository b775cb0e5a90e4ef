# dropped-jul-event-labels-thread

**Found by** an independent tester (a model).

**How it showed.** Code in no zone logged a labelled queue at a level that the logger took and its handler did not. Nothing was written, yet the thread's later public requests were blocked.

**Cause.** `JulEvents.divert` renders whatever the logger takes. It came with the fix that labels a logger's argument in no zone, which stays, as that was a leak.

**Fix.** `JulEvents` drops an event unrendered if the logger has no filter, and each handler is the JDK's own console, file or stream handler with a higher level. Any other handler or filter may look at the arguments whatever its level, so their events are rendered and checked as before.

**Cost.** An event that is dropped so is not audited, as it goes nowhere.

**Tests.** In `AfterTheScopeTest`: `anEventThatNoHandlerWrites`, and `anEventThatAHandlerWritesDespiteItsLevel` for what must still be checked.
