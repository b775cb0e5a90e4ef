# file-sink-loses-records

This is the part of K6 that is about files, with two ways in which a cut write passed for whole.

**No sync.** `FileSink.write` returned with the record in the page cache. It now syncs, and writers that come during a sync share the next. It is `fsync`, since `fdatasync` may leave out the label's attribute.
It goes through a second descriptor, as any writer's interrupt closes the channel, and outside the hand-over, so a slow disk does not meet the kernel timer.

An event loop cannot wait for that, so `tryAppend` and `synced` split it. Tidewell's stand-in only appends, on both sides, as its baseline always did: its deliveries are not durable, and its figures stay comparable.

**A pipe.** An aborted write left the start of a record, and the next record followed it. Records for a pipe are now limited to `PIPE_BUF`, which the kernel writes whole.
A notice after the torn part was not taken: the pipe is full at that moment, and a reader of binary records would take the notice for data. A child process whose input is cut within a write is killed.

**An archive.** A tightening failed the writer's `close`, and gzip's reader failed too. But `ZipInputStream` takes a file that stops between entries for whole. Such a file now ends with the header of an entry that has no name.

**Tests.** `FileSinkSyncTest`, `FileSinkContractTest.anAbortLeavesOnlyWholeRecordsInAPipe` and `UnguardedFilesTest.anArchiveThatATighteningCutsShortFailsItsWriterAndItsReader`. No test cuts the power.
