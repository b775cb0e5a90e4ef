# zip-names-from-url-cache

**Found by** an independent tester (a model).

**How it shows.** The second request that calls `getJarFile()` for a `jar:` URL lists the entry names of a labelled zip file and stays public.

**Cause.** The JDK gives it the `JarFile` that the first has opened, so no constructor runs.

**Fix.** A hit in that cache counts as a read of the descriptor that the cached file holds. Files named `.jar` and `.war` are not followed, as before.

**Cost.** One look at the file's attributes for each hit.

**Test.** `ReadBackTest.theNamesInAZipFileThatTheUrlCacheHasOpen` in `adapters/exits`.
