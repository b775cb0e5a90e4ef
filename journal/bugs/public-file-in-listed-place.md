# public-file-in-listed-place

Open, rank 3. It is the cost of the fix of [foreign-write-keeps-label](K18.md#foreign-write-keeps-label).

**How it shows.** A public request writes a file in a place that is listed for ads. Whoever reads it is restricted to ads.

**What failed.** Seals of a file's time and size told a service's writes from those of `cp`. They missed a program that wrote while a service had the file open, and that leaked. That page has three more ways, and why none holds.

**Test.** `files.OpenBugsTest.aPublicFileInAListedPlace` is expected to fail.
