# static-initialiser-writes

**Found by** an independent tester (a model).

**How it showed.** A lazy holder wrote a faith to a file for ads, which the same code outside a static initializer could not.

**Cause.** Libraries unpack native code at their first use, in whatever request, so any write with `<clinit>` on the stack was let through.

**Fix.** Only an unlisted file is exempt, under a library's initializer with no frame of the application above it, and only if its bytes begin as native code does. The stack is walked only where a block would follow.

**Not taken.** The file's ending: JNA's is `.tmp`. A list of libraries: the next one would fail for good.

**Tests.** In `UnguardedFilesTest`, `aStaticInitializerIsCheckedLikeAnyCode` and `aLibraryUnpacksItsNativeCodeInAnyRequest`.
