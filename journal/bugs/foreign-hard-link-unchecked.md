# foreign-hard-link-unchecked

**Found by** a developer (a model), while fixing [hard-link-walks-at-each-write](hard-link-walks-at-each-write.md). An independent tester (a model) found the case of `FileSink`.

**How it shows.** `ln` gives an export a second name under ads. A labelled write to the export passes, and can be read under that name. A `FileSink` is checked against its sink alone, whoever made the link.

**Cause.** A file system tells how many names a file has, but not where they are.

**Open. A fix was tried and undone.** Searching the forbidden places at each write found such links, but made writes 850 times slower. A remembered search misses a link that is moved later, and for `file:*` even one search covers the whole file system. Blocking every file with an unknown name would block each file that has a backup by hard link. No fix was tried for `FileSink`.

**Tests.** In `ReadBackTest`, `aLinkThatAnotherProgramMakes` and `aLinkThatAnotherProgramMoves` are expected to fail. The case of `FileSink` has no test.
