# K18: what was read back from a file had no label

It was a limit in the manual.

**Fix.** `Contents` keeps the label of what the process has written to each file, by its canonical path. Reads, maps and the kernel's copies gain it. A move, copy or link is checked under it.

**Not taken.** The file's inode as the key: the next file gets a deleted one's number, and would get its label. The label of all that the sink may have: a public upload in a listed folder would be blocked.
Logs are left out, as their rollover reads them and writes an archive. So are archives of classes: advice there could load a class, and move the position of the loader's own read.

**Cost.** Once any file has a label, each read of a file is a look-up, and each first use resolves its path. A file that is emptied keeps its label.
Tests that read a secret file and then went on as public code now read it in a task of its own.

## After a restart, and in another service

**Fix.** `StoredLabel` puts the label in the file's extended attributes before the bytes are written, and each read asks for it afterwards, by descriptor. A sink's name is stored too, or its file could not be
rolled after a restart. `Contents` is now only for files that take no attributes, and for a copy while it is being made.

One attribute would need a lock between writers. So each label is an attribute of its own, and a reader joins them.

**Not taken.** The JDK's view of attributes. It opens the file again, and closing any descriptor of a file drops the process's locks on it.

**Cost.** One more system call for each read of any file but a jar or class, and about five if it has a label. Moving or linking a folder looks at each file in it. JNA is loaded at `connect`. None of this was timed.
A file that is emptied now keeps its label past a restart too. Another process that reads a copy while `Files.copy` is making it sees no label yet.

**Test.** `ReadBackTest`, from `whatAnotherServiceOrAnEarlierRunWrote` on. Its file system has attributes, so the labels in memory are now tested only through copies.

## Files that another program wrote

`cp` inside a matchmaking folder dropped the label. Nothing of ours sees such a write, but the policy says what the place may hold.

**Fix.** A file with bytes and no stamp, in a listed place, is read as restricted to that place's purposes. Public files there are stamped too, and so is a file before it is moved in or out. A log is stamped like any file, and its
logger's archiver passes the label on.

**Not taken.** Stamping as a file is opened: code often makes an empty temporary file for a child to fill. Stamping everywhere: it costs each file an attribute, and tells nothing outside listed places.
Size and time in the stamp, to notice a `cp` over a stamped file: each write would need a second call, and a reader between the two would be raised. The next section has what was done instead.

**Test.** `ForeignFilesTest` and `RollingLogsTest`.

## Files that another program changed

`cp faiths report` kept the public stamp of `report`, since attributes belong to the inode.

**Fix.** In a listed place, a `Seal` says which times of change are a service's. A closed file has its exact time and size. An open one has a span of a second each way, renewed twice a second,
so a write costs two looks at the clock and no system call. A file that has seals and fits none gains its place's purposes, and the next writer makes that part of its stamp.
A seal is all in its attribute's name, so a read pays one `stat` more, and only in a listed place.

**Not taken.** Reading every file of a listed place under the place's purposes is sound and would delete code, but it blocks public uploads in a container's spool folder.
A seal for each descriptor: ext4 has room for about 60 attributes, and a pool has more writers. My first version listed the attributes three times a read, which `LabelLookupsTest` caught.

**What cannot be told.** A file has one time of change, and the kernel does not say whose. So a program that writes while a service is writing is unseen. A file of an earlier release has no seal until its next write.

**Mapped files.** A writable mapping from before `connect` was an exit with no check. `connect` now looks in `/proc/self/maps`, and fails with the file's name.
That at once stopped the stand-in, whose recorder and fault dials are mapped and hold no data. Libraries keep counters so too, and cannot be told to map later. So a property can name one folder of such files.

**Test.** `ForeignFilesTest`, from `whatAProgramWritesOverAPublicFile` on, and `MappingsTest`.

## foreign-write-keeps-label

The seals above missed a program that wrote while a service had the file open, or was replacing it.

**Fix.** Every file in a listed place is read under that place's purposes, on top of its stamp. It no longer matters who wrote it or when. `Seal`, `Sealer` and their advice on every write and close are deleted, and old seals are ignored.

**Cost.** A public file in a listed place is no longer public. That was the reason against this fix before, for a container's spool folder. Its owners now declare such a folder `stateless`, which is approved like any loosening, as for a peer.
There a file has its stamp alone, and one with no stamp still has its place's purposes. If the declaration is false, as when `cp` overwrites a stamped file there, nothing notices.

**Not taken.** Each of these would narrow the gap again. A checksum of what services wrote needs the whole file read back, and fails with two writers. `fanotify` misses mapped writes and other hosts, and containers forbid it.
A kernel lease cannot tell a second service from `cp`.

**Test.** `ForeignFilesTest.soDoesWhatItWritesWhileAServiceIsWriting`. Tests of stamps, links and moves now list their places as `stateless`, so that the place's label cannot hide a lost stamp.

## Which literal is logged

`log.info(believer ? "a" : "b")` printed the literal of a blocked event. A level, a logger and an exception's class and trace can be chosen in the same way.

**Fix.** A blocked event is one fixed warning with its ids. What is left is the one bit that a block reveals.

**Cost.** A failure in a labelled request can be debugged only from a log that is listed for it.

**Test.** `GuardedAppenderTest.aLiteralOrALevelThatASecretChoseIsNotShown` and `UnguardedLogsTest`.
