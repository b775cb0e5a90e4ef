# diff-misses-files, public-exits-uncounted

**Found by** an independent tester (a model).

**How it showed.** A job wrote public answers to a listed file. Giving the column `religion` would "stop up to 0" transfers, and then stopped the
export.

**Cause.** Public data needs no check at an exit, and only checks were counted.

**Fix.** A public zone's writes to a listed file or process are counted.

**Still open.** Logs, ports and unlisted files and processes (public-exits-uncounted). Below the logger, a public line for a file appender cannot be
told from a write to an unlisted file, so counting those would report exports that do not exist. The replay now says that it has this gap whenever
public data gains a label.

**Tried and undone.** Counting such writes as `file:(unlisted)`. That passed the open test. But a service that only logged through a `FileHandler`, to a listed log, then had that flow too. And the replay
still listed nothing, as it takes any flow to an unknown destination for blocked already. A fix needs public log events to be marked down to their file, and a replay that knows these exits.

**Cost.** A look-up of the thread's zone for each write to a file, and a count if it has one. Not measured.

**Test.** `PublicExitsTest`, whose second test shows what is open, and `CopiesTest.replaySaysWhenItCannotSeeWherePublicDataWent`.
The last is of a new field, so it was not run without the fix.
