# library-drops-past

**Found by** a developer (a model), who was looking for ways to lose a thread's past.

**How it showed.** A variable that had left its scope reached a file for ads, if a library's `Runnable` was around the task that wrote it. A thread that a library started for the call had no past either.

**Cause.** `Custody.withoutZone` dropped the past, and a library's thread got something only from a request.

**Fix.** Both keep it. The thread takes it only if the application is on the starter's stack, so the servers that Spring Boot starts do not.

**Cost.** A library's loop that is started so has that past for good, and its log events in no zone are checked under it.

**Test.** `AfterTheScopeTest.aVariableInATaskThatALibraryHasWrapped` and `LibraryCallbacksTest.aThreadThatALibraryStartsForACallHasTheCallersPast`. Both failed without the fix.
