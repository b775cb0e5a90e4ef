# file-reads-much-slower

**Found by** an independent tester (a model).

**Open.** No fix was tried.

**How it shows.** The finder's 200,000 calls of `RandomAccessFile.readInt` took 9 to 12 s on a file with a label and 2 s or more on a public one, against 0.47 s before labels were stored with files.

**Cause.** `StoredLabel.find` runs after each read, as another process may have raised the label. It makes four system calls and decodes the label.
The attributes' names are hashes of their labels, so one call and a cache by name could do, if a damaged value is still noticed.

**Test.** None: it shows only as time, and tests assert no speed.
