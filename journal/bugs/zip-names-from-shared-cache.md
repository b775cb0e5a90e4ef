# zip-names-from-shared-cache

**Found by** an independent tester (a model).

**How it shows.** While one request has a labelled zip file open, a public one opens its own `ZipFile` and gives an entry's name to ads. With no other opener that is blocked, and the entry's data is blocked either way.

**Cause.** The JDK caches the list of entries in `ZipFile$Source`, so the second opener reads nothing.

**Fix.** Opening a `ZipFile` counts as a read of the descriptor that the cache holds, so a file that is replaced meanwhile cannot lend its label. Files named `.jar` and `.war` are not followed, as before.

**Cost.** One look at the file's attributes for each opening.

**Test.** `ReadBackTest.theNamesInAZipFileThatAnotherRequestHasOpen` in `adapters/exits`.
