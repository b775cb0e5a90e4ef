# Three gaps in the labels of names and wrappers

**Found by** an independent tester (a model), within half an hour of the fixes of [file-names-unlabelled](file-names-unlabelled.md) and [wrapper-misses-its-buffer](wrapper-misses-its-buffer.md). Each sent a faith to ads.

- **replaced-file-unlabels-name.** A repeated `Files.copy` with `REPLACE_EXISTING` leaves the name with no label.
- **resolved-name-unlabelled.** `toRealPath`, `getCanonicalFile` and a `DirectoryStream`'s filter give a name without its label.
- **stack-trace-misses-buffer.** `printStackTrace(PrintStream)` and a kept `Channels.newChannel` write to a buffer without labelling it.

So neither fix closed its kind. **All three are open,** with no test yet.
