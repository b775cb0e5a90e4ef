# zip-names-from-shared-cache

**Found by** an independent tester (a model).

**How it shows.** While one request has a labelled zip file open, a public one opens its own `ZipFile` and gives an entry's name to ads. With no other opener that is blocked, and the entry's data is blocked either way.

**Cause.** The JDK caches the list of entries in `ZipFile$Source`, so the second opener reads nothing.

**Open. No fix was tried.** The tester suggests gaining the file's label when `ZipFile$Source.get` returns, except for jars that are not followed.

**Test.** `OpenBugsTest.theNamesInAZipFileThatAnotherRequestHasOpen` in `adapters/exits` is expected to fail.
