# other-enforcer-clears-past

**Found by** a developer (a model), who was looking for ways to lose a thread's past.

**How it showed.** A thread left a zone with religion, closed another enforcer of the process, and wrote the faith to a file for ads. Its own enforcer was still open.

**Cause.** Closing any connected enforcer cleared the thread's past.

**Fix.** Only closing the last one does. That case is [K14](K14.md).

**Cost.** Public output on such a thread needs a zone until then.

**Test.** `AfterTheScopeTest.thePastOutlastsTheCloseOfAnotherEnforcer`. It failed without the fix.
