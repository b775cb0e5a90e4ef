# file-without-attributes

**Found by** a model that read the code. A label ended with the process on a file system with no extended attributes, and a `.jar`, `.war` or `.class` was always read as public.

**Cause.** The first fell back on memory. The second was exempt by its name, as advice that loads a class must not run inside a class loader's read.

**Fix.** Data is refused for a named, regular file that takes no attributes. A read of a file with such an ending asks for its stamp, which loads no class, and goes on to the usual advice only if that has a label.

**Cost.** One system call for each read of a jar. Uploads cannot be spooled to NFS 3 or an old tmpfs.

**Still open.** Another program's file with such an ending does not get its place's label: under `file:/*` that would label every request that loads a plugin's class. A log is written even if its file takes no attributes, as when root owns the service's standard output.

**Test.** `StampsTest`. `files.OpenBugsTest` has the program's file as an expected failure.
