# foreign-hard-link-unchecked

**Found by** a developer (a model), while fixing [hard-link-walks-at-each-write](hard-link-walks-at-each-write.md). An independent tester (a model) found the case of `FileSink`.

**How it shows.** `ln` gives an export a second name under ads. A labelled write to the export passes, and can be read under that name. A `FileSink` is checked against its sink alone, whoever made the link.

**Cause.** A file system tells how many names a file has, but not where they are.

**A fix was tried and undone.** Searching the forbidden places at each write found such links, but made writes 850 times slower. A remembered search misses a link that is moved later, and for `file:*` even one search covers the whole file system.

**Fix.** Data is refused for any file with several names, from a `FileSink` too. The record of the names that the process had given is deleted, and five bugs had been found in it.
Only links and moves that are under way are still known. The price is that a file with a backup by hard link must be replaced, and not written in place, which would change the backup anyway.

**Test.** `HardLinksTest`.
