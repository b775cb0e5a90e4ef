# diff-misses-files, public-exits-uncounted

**Found by** an independent tester (a model).

**How it showed.** A job wrote public answers to a listed file. Giving the column `religion` would "stop up to 0" transfers, and then stopped the
export.

**Cause.** Public data needs no check at an exit, and only checks were counted.

**Fix.** A public zone's writes to a listed file or process are counted.

**Tried and undone.** Counting other writes as `file:(unlisted)`. That passed the open test. But a service that only logged through a `FileHandler`, to a listed log, then had that flow too. And the replay
still listed nothing, as it takes any flow to an unknown destination for blocked already.

**public-exits-uncounted.** Logs, ports and unlisted files, processes and addresses are now counted, the unlisted ones under one name for each kind, as a path may hold data.
A thread notes that it is inside a logger, so that an appender's file counts as the log alone. The replay knows these names.

**Cost.** A look-up of the thread's zone for each write to a file, and a count if it has one. Not measured.

**Test.** `PublicExitsTest`.
