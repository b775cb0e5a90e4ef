# download-killed

**Found by** an independent tester (a model).

**How it showed.** A tightening killed a process that was waiting for the source of `FileChannel.transferFrom`.

**Cause.** The hand-over, and so the kernel timer, covered the whole call with its blocking reads.

**Fix.** It does so only for a regular file, which the kernel may copy by itself. From any other source the JDK passes each piece to `write`, which is checked. An asynchronous socket's hand-over had the same mistake, and now ends before its completion handler runs.

**What failed.** With only that, the denied download returned normally: once a piece has been written, the JDK swallows the exception. The call now throws if the file was closed meanwhile.

**Cost.** Such a denial is in the audit twice.

**Test.** `UnguardedFilesTest.aTighteningDoesNotWaitForTheSourceOfADownload` and `UnguardedSocketsTest.aTighteningDoesNotWaitForACompletionHandler`.
